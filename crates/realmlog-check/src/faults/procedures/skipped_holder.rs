//! A recovery that reopens its realms without the only holder of their last commits, which then returns.

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::rngs::StdRng;
use realmlog_client::EventQuery;
use realmlog_protocol::ErrorCode;
use serde_json::{Value, json};

use super::loss::{Backup, Loss};
use crate::clients::Realm;
use crate::deployment::CORE_ORGANIZATION_COUNT;
use crate::faults::{Schedule, Target};

impl Schedule<'_> {
    /// The holder returns when the episode's faults are removed.
    pub(super) async fn skip_holder(&self, target: &Target, rng: &mut StdRng) -> Result<()> {
        let (workload, operator, index) =
            (self.workload, &self.operator, target.organization_index);
        let holder =
            (index + rng.random_range(1..CORE_ORGANIZATION_COUNT)) % CORE_ORGANIZATION_COUNT;
        let agents = [workload.require_agent(index).await?];
        // A transfer that only the holder knows of would stop the realm, so all precede the backup.
        self.outdate_backup(target, rng).await?;
        workload.require_commits_from_all_members().await?;
        let grant_guard = workload.grant_gate.write().await;
        let backup = self.back_up_station(target).await?;
        workload.require_stored_revocation(&agents[0]).await?;
        let root_generation = operator.root_generations[index].lock().await;
        for peer_index in (0..CORE_ORGANIZATION_COUNT).filter(|peer_index| *peer_index != index) {
            self.protect_follower(peer_index).await?;
        }
        let loss = self.lose_station(target, &backup, Some(holder), None, rng).await?;
        drop(grant_guard);

        let command = self.prepare_recovery(target, &backup, *root_generation).await?;
        let command = command + " --skip-unreachable";
        let skip_only_holder = || async {
            let output = self.attempt_recovery(&backup, &command).await?;
            let (actual, expected) = (
                &output["unreported_organizations"],
                json!([workload.api.organizations[holder].id()]),
            );
            ensure!(
                *actual == expected,
                "unreported_organizations is {actual}, expected {expected}"
            );
            Ok(())
        };
        operator.retry_step(skip_only_holder).await?;
        let mut realms = Vec::new();
        for realm in &workload.realms {
            if operator.tenures[&realm.id].lock().await.station == index {
                operator.retry_step(|| self.reopen_realm(&backup, &command, realm)).await?;
                realms.push(realm);
            }
        }
        drop(root_generation);
        for realm in &realms {
            let person = &workload.permanent_persons[index];
            workload.require_commit(person, workload.draft_post(realm, 0, 0)).await?;
            if self.has_replaced_commit(realm, holder, &loss).await? {
                realm.diverged_organization.get_or_init(|| holder);
                let name = workload.api.organizations[holder].name();
                let message = format!("{name} holds replaced commits of realm {}", realm.id);
                workload.api.recorder.print_progress(&message);
            }
        }
        self.allow_faults();
        self.probe_recovered_station(target, &loss, &agents).await?;
        realms.retain(|realm| realm.is_diverged_at(holder) && realm.plan.members.contains(&holder));
        for realm in realms {
            operator.retry_step(|| self.require_divergence_report(realm, holder)).await?;
        }
        Ok(())
    }

    /// A realm of which the holder is a known member needs a count, so this keeps the highest one.
    async fn reopen_realm(&self, backup: &Backup, command: &str, realm: &Realm) -> Result<Value> {
        let reopen = async |suffix: &str| {
            self.attempt_recovery(backup, &format!("{command} --reopen {}{suffix}", realm.id)).await
        };
        match reopen("").await {
            Err(error) if error.to_string().contains("no node of its member") => {}
            Err(error) if error.to_string().contains("has not sent its log") => {}
            result => return result,
        }
        // The refusal of a count lists the possible ones in ascending order.
        let message = match reopen(&format!("@{}", u32::MAX)).await {
            Err(error) => error.to_string(),
            result => return result,
        };
        let counts = message.split_once("} commits").map(|(counts, _)| counts);
        let count = counts.and_then(|counts| counts.rsplit([' ', '{']).next());
        reopen(&format!("@{}", count.with_context(|| message.clone())?)).await
    }

    /// Returns whether `holder` has a commit with the number of the first one after `loss`.
    async fn has_replaced_commit(&self, realm: &Realm, holder: usize, loss: &Loss) -> Result<bool> {
        let (workload, api, members) = (self.workload, &self.workload.api, &realm.plan.members);
        let reader = &workload.permanent_persons[members[usize::from(members[0] == holder)]];
        let query = EventQuery {
            since: Some(loss.unix_time_ms),
            min_commit: Some(workload.get_confirmed_head(realm.id).commit_number),
            limit: Some(1),
            ..EventQuery::default()
        };
        let find_fork_number = async |node| {
            let page = api.read_page(node, reader, realm.id, query).await?;
            let event = page.events.first().context("the realm has no event after the loss")?;
            Ok(page.head.generation.decode_commit(event.cursor.commit_number)?)
        };
        let fork_number = workload.retry_on_nodes(reader, find_fork_number).await?;
        for node in api.organizations[holder].nodes() {
            let head = node.operator().get_head(realm.id).await?;
            if head.is_some_and(|head| head.commit_number >= fork_number) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails unless every node of `holder` tells its clients that it has stopped `realm`.
    async fn require_divergence_report(&self, realm: &Realm, holder: usize) -> Result<()> {
        let (api, person) = (&self.workload.api, &self.workload.permanent_persons[holder]);
        for node in api.list_node_indexes(holder) {
            let view = api.create_client(node, person).get_realm(realm.id).await?;
            let code = view.stop_reason.map(|reason| reason.code);
            ensure!(
                code == Some(ErrorCode::Diverged),
                "{} has stop_reason {code:?} for realm {}, expected diverged",
                api.nodes[node],
                realm.id
            );
        }
        Ok(())
    }
}
