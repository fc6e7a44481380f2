//! Recoveries that lose history: a station confirms commits while it is cut off, and then loses every
//! disk. The load never stops.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, slice};

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use realmlog_client::{Credential, EventOrder, EventQuery, get_current_time};
use realmlog_protocol::{Basis, Cursor, OrganizationId, RealmId, Timestamp};
use realmlog_testkit::{LinkRule, Node, PeerSelector};
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};

use crate::archives::{
    get_archive_directory, list_unfinished_uploads, list_unrecovered_commits, set_archive_available,
};
use crate::clients::Realm;
use crate::deployment::CORE_ORGANIZATION_COUNT;
use crate::faults::{FaultKind, Schedule, Target};
use crate::history::{Record, StationLoss, Time};

/// Exceeds the checker's clock tolerance, so that timestamps tell lost commits from later ones.
const DOWNTIME: Duration = Duration::from_millis(1_200);
/// Bounds each step that only adds to what is lost.
const OPTIONAL_STEP_TIMEOUT: Duration = Duration::from_secs(1);
/// Exceeds the archive's interval.
const UPLOAD_TIMEOUT: Duration = Duration::from_millis(700);
const UPLOAD_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct Backup {
    pub node: Arc<Node>,
    file: String,
    start: Time,
    /// Confirmed before `start`, and applied by every member.
    heads: Vec<(RealmId, Basis)>,
}

/// What is checked once the station has recovered.
pub(super) struct Loss {
    /// The end of the declared interval, on both clocks.
    time: Time,
    pub unix_time_ms: Timestamp,
    /// The newest cursor that the station has served in each realm.
    cursors: Vec<(RealmId, Cursor)>,
}

impl Schedule<'_> {
    /// A transfer of one of the station's realms precedes, accompanies and follows the losses.
    pub(super) async fn lose_history(
        &self,
        kind: FaultKind,
        target: &Target,
        rng: &mut StdRng,
    ) -> Result<()> {
        let (workload, operator, index) =
            (self.workload, &self.operator, target.organization_index);
        let agents = [workload.require_agent(index).await?, workload.require_agent(index).await?];
        let grant_guard = workload.grant_gate.write().await;
        let mut backup = self.back_up_station(target).await?;
        self.outdate_backup(target, rng).await?;
        workload.require_stored_revocation(&agents[0]).await?;
        let root_generation = operator.root_generations[index].lock().await;
        for peer_index in (0..CORE_ORGANIZATION_COUNT).filter(|peer_index| *peer_index != index) {
            self.protect_follower(peer_index).await?;
        }
        let loss_count =
            if kind == FaultKind::RepeatedRestore { rng.random_range(2..=3) } else { 1 };
        for loss_index in 0..loss_count {
            if loss_index > 0 {
                // What only a node under a fault has applied could be lost with that node.
                operator.wait_for_heal().await;
                operator.set_heal_time(Some(Instant::now()));
                workload.require_commits_from_all_members().await?;
                if rng.random_bool(0.3) {
                    backup = self.back_up_station(target).await?;
                }
            }
            let (realm, transfer_rng) =
                (self.choose_realm(index, rng)?, &mut StdRng::from_rng(rng));
            let lose_and_recover = async {
                let revoked_agent = (loss_index == 0).then_some(&agents[1]);
                let loss = self.lose_station(target, &backup, None, revoked_agent, rng).await?;
                match loss_index {
                    0 => self.allow_faults(),
                    _ if rng.random() => {
                        self.interrupt_recovery(target, &backup, *root_generation, rng).await?;
                    }
                    _ => {}
                }
                let uploads = list_unfinished_uploads(&target.organization);
                if !uploads.is_empty() {
                    workload.api.recorder.print_progress("the archive has an interrupted upload");
                }
                let recovery = async {
                    let command = self.prepare_recovery(target, &backup, *root_generation).await?;
                    let attempt = || self.recover_with_uploads(&backup, &command, &uploads);
                    operator.retry_step(attempt).await
                };
                tokio::try_join!(recovery, self.restart_leaders(target, rng))?;
                // The archive's verification would report the commits that the operator has given up.
                uploads.iter().for_each(|path| _ = fs::remove_file(path));
                self.probe_recovered_station(target, &loss, &agents).await
            };
            tokio::try_join!(lose_and_recover, self.transfer_after_delay(realm, transfer_rng))?;
        }
        drop((grant_guard, root_generation));
        self.transfer_after_delay(self.choose_realm(index, rng)?, rng).await
    }

    fn choose_realm(&self, member: usize, rng: &mut StdRng) -> Result<&Realm> {
        let realms = self.workload.realms.iter().filter(|realm| realm.is_following(member));
        realms.choose(rng).context("the organization is in no realm")
    }

    async fn transfer_after_delay(&self, realm: &Realm, rng: &mut StdRng) -> Result<()> {
        sleep(Duration::from_millis(rng.random_range(0..1_000))).await;
        let offsets: Vec<_> =
            (0..rng.random_range(0..=2)).map(|_| rng.random_range(0..2)).collect();
        self.operator.transfer_realm(realm, &offsets).await
    }

    pub(super) async fn back_up_station(&self, target: &Target) -> Result<Backup> {
        let workload = self.workload;
        let node = self.injector.lock().await.find_intact_node(target.nodes.iter());
        // After a loss, every disk of the station counts as damaged until the episode ends.
        let node = node.unwrap_or_else(|_| target.nodes[0].clone());
        let heads = workload.realms.iter().map(|it| (it.id, workload.get_confirmed_head(it.id)));
        let (heads, start) = (heads.collect(), workload.api.recorder.get_time());
        workload.wait_for_members().await?;
        let file = self.operator.create_file_name("backup");
        let command = format!("station backup {file}");
        self.operator.retry_command(slice::from_ref(&node), &command).await?;
        Ok(Backup { node, file, start, heads })
    }

    /// Cuts the station off from all organizations but `holder`, lets it confirm commits, destroys its
    /// disks and starts it from `backup`. `holder` stays cut off.
    pub(super) async fn lose_station(
        &self,
        target: &Target,
        backup: &Backup,
        holder: Option<usize>,
        revoked_agent: Option<&Credential>,
        rng: &mut StdRng,
    ) -> Result<Loss> {
        let (workload, api) = (self.workload, &self.workload.api);
        let _guard = self.operator.loss_gate.write().await;
        workload.wait_for_members().await?;
        sleep(Duration::from_millis(rng.random_range(0..1_500))).await;
        let isolated = Vec::from_iter([target.organization_index].into_iter().chain(holder));
        self.isolate_organizations(&isolated).await?;
        let has_archive = get_archive_directory(&target.organization).exists();
        let is_archive_available = rng.random();
        set_archive_available(&target.organization, is_archive_available)?;
        let revoke = async {
            if let Some(agent) = revoked_agent.filter(|_| rng.random()) {
                let _ = timeout(OPTIONAL_STEP_TIMEOUT, workload.require_revocation(agent)).await;
            }
            sleep(Duration::from_millis(rng.random_range(0..2_000))).await;
        };
        let (cursors, ()) = tokio::join!(self.write_and_read_realms(target), revoke);
        if has_archive && is_archive_available && holder.is_none() {
            wait_for_upload(target).await;
        }
        let time = self.destroy_disks(target, backup, holder, rng).await?;
        let unix_time_ms = get_current_time();
        if let Some(holder) = holder {
            // Their claims would name commits of the holder, which the reopening must not wait for.
            list_unfinished_uploads(&target.organization).iter().try_for_each(fs::remove_file)?;
            self.isolate_organizations(&[holder]).await?;
        }
        api.recorder.print_progress(&format!("{} has lost every disk", target.organization.name()));
        self.restore_backup(target, backup).await?;
        Ok(Loss { time, unix_time_ms, cursors })
    }

    /// Blocks the links between `group` and all other organizations, in place of earlier partitions.
    async fn isolate_organizations(&self, group: &[usize]) -> Result<()> {
        let (api, lying_member) = (&self.workload.api, &self.workload.lying_member);
        let indexes = (0..api.organizations.len()).filter(|index| !group.contains(index));
        let mut others: Vec<OrganizationId> =
            indexes.map(|it| api.organizations[it].id()).collect();
        others.extend(lying_member.iter().map(|member| member.get_identity().organization));
        let rule = LinkRule::block(PeerSelector::Organizations(others));
        let updates = group
            .iter()
            .flat_map(|index| api.organizations[*index].nodes())
            .map(|node| node.update_faults(|faults| faults.link.rules.push(rule.clone())));
        try_join_all(Vec::from_iter(updates)).await.map(drop)
    }

    /// Tries a post in each realm of the organization. Returns the newest cursor of each.
    async fn write_and_read_realms(&self, target: &Target) -> Vec<(RealmId, Cursor)> {
        let (workload, index) = (self.workload, target.organization_index);
        let (person, node) =
            (&workload.permanent_persons[index], workload.api.list_node_indexes(index).start);
        let write_and_read = async |realm: &Realm| {
            let post = [workload.sign_post(person, realm)];
            let _ = timeout(OPTIONAL_STEP_TIMEOUT, workload.submit_events(node, &post)).await;
            let query = EventQuery { order: EventOrder::Newest, ..EventQuery::default() };
            let page = workload.api.read_page(node, person, realm.id, query).await.ok()?;
            Some((realm.id, page.events.first()?.cursor))
        };
        let realms = workload.realms.iter().filter(|realm| realm.is_following(index));
        join_all(realms.map(write_and_read)).await.into_iter().flatten().collect()
    }

    /// Declares the loss, and returns the end of its interval. The nodes stay down.
    async fn destroy_disks(
        &self,
        target: &Target,
        backup: &Backup,
        holder: Option<usize>,
        rng: &mut StdRng,
    ) -> Result<Time> {
        let (api, keeps_logs_of_heads) = (&self.workload.api, rng.random::<bool>());
        let mut injector = self.injector.lock().await;
        injector.fragile_organizations.insert(target.organization_index);
        for node in &target.nodes {
            injector.replace_disk(node, false)?;
            injector.reserve_node(node)?;
            if !keeps_logs_of_heads {
                fs::remove_file(node.directory().join("identity/heads.log")).ok();
            }
        }
        drop(injector);
        self.workload.forget_lost_commits(&backup.heads, backup.start);
        sleep(DOWNTIME).await;
        self.protect_newest_mirrors(target, holder).await?;
        let interval = api.recorder.get_interval_since(backup.start);
        api.recorder.add_record(Record::StationLoss(StationLoss {
            station: target.organization.id(),
            interval,
            skipped_holder: holder.map(|index| api.organizations[index].id()),
        }));
        for node in &target.nodes {
            node.update_faults(|faults| faults.link.rules.clear()).await?;
        }
        set_archive_available(&target.organization, true)?;
        // The loss is a fault, so the timeout of a concurrent transfer starts again.
        self.operator.set_heal_time(self.operator.get_heal_time().map(|_| Instant::now()));
        Ok(interval.end)
    }

    /// A mirror is not durable, so one node with the newest commit of each realm keeps running until
    /// the episode ends, as do all nodes of `holder`.
    async fn protect_newest_mirrors(&self, target: &Target, holder: Option<usize>) -> Result<()> {
        let (api, mut newest_mirrors) = (&self.workload.api, BTreeMap::new());
        for (organization, node) in api.list_nodes() {
            if organization == target.organization_index {
                continue;
            }
            let heads = self.operator.retry_step(|| api.record_heads(node)).await?;
            let (name, mut injector) = (api.nodes[node].to_string(), self.injector.lock().await);
            if holder == Some(organization) {
                injector.protected_nodes.insert(name);
                continue;
            }
            for (realm, head) in heads {
                let mirror =
                    (head.commit_number, injector.protected_nodes.contains(&name), name.clone());
                let newest = newest_mirrors.entry(realm).or_insert(mirror.clone());
                *newest = mirror.max(newest.clone());
            }
        }
        let names = newest_mirrors.into_values().map(|(.., name)| name);
        self.injector.lock().await.protected_nodes.extend(names);
        Ok(())
    }

    async fn restore_backup(&self, target: &Target, backup: &Backup) -> Result<()> {
        let command = format!("station restore {}", backup.file);
        self.operator.run_command(Some(&backup.node), &command).await?;
        let mut injector = self.injector.lock().await;
        target.nodes.iter().try_for_each(|node| injector.release_node(node))
    }

    /// Begins a recovery, and destroys the station again at a random point of it.
    async fn interrupt_recovery(
        &self,
        target: &Target,
        backup: &Backup,
        root_generation: usize,
        rng: &mut StdRng,
    ) -> Result<()> {
        let _guard = self.operator.loss_gate.write().await;
        let command = self.prepare_recovery(target, backup, root_generation).await?;
        let attempt = self.operator.run_command(Some(&backup.node), &command);
        let _ = timeout(Duration::from_millis(rng.random_range(0..3_000)), attempt).await;
        self.destroy_disks(target, backup, None, rng).await?;
        self.workload.api.recorder.print_progress("the recovering station has lost every disk");
        self.restore_backup(target, backup).await
    }

    /// Certifies a key, and returns the command that recovers with it.
    pub(super) async fn prepare_recovery(
        &self,
        target: &Target,
        backup: &Backup,
        root_generation: usize,
    ) -> Result<String> {
        let (operator, nodes) = (&self.operator, slice::from_ref(&backup.node));
        let key =
            operator.certify_key(target.organization_index, nodes, root_generation, false).await?;
        let members = operator.sign_members(&key).await?;
        Ok(format!("station recover {key} --members {members} --wait 3"))
    }

    /// Adds `--skip-revocations` only once the command has asked for it.
    pub(super) async fn attempt_recovery(&self, backup: &Backup, command: &str) -> Result<Value> {
        match self.operator.run_command(Some(&backup.node), command).await {
            Err(error) if error.to_string().contains("add --skip-revocations") => {
                let command = format!("{command} --skip-revocations");
                self.operator.run_command(Some(&backup.node), &command).await
            }
            result => result,
        }
    }

    /// Once every source has reported, gives up the commits that only the interrupted `uploads` name.
    /// They cannot be imported if their evidence was in the missing manifest.
    async fn recover_with_uploads(
        &self,
        backup: &Backup,
        command: &str,
        uploads: &[PathBuf],
    ) -> Result<Value> {
        let result = self.attempt_recovery(backup, command).await;
        let options = match &result {
            Err(error) if !uploads.is_empty() => build_reopen_options(&error.to_string()),
            _ => String::new(),
        };
        if options.is_empty() {
            return result;
        }
        self.workload.api.recorder.print_progress(&format!("the upload needs{options}"));
        self.attempt_recovery(backup, &format!("{command}{options}")).await
    }

    /// Kills and starts the station's leader up to twice, at random times after its first election.
    async fn restart_leaders(&self, target: &Target, rng: &mut StdRng) -> Result<()> {
        for _ in 0..rng.random_range(0..=2) {
            let find_leader =
                || async { target.organization.find_leader().await.context("no leader") };
            let leader = self.operator.retry_step(find_leader).await?;
            sleep(Duration::from_millis(rng.random_range(0..1_500))).await;
            let mut injector = self.injector.lock().await;
            if leader.is_responsive() && injector.is_expendable(&leader) {
                injector.kill_node(&leader)?;
                injector.start_node(&leader)?;
                self.workload.api.recorder.print_progress(&format!("the leader {leader} restarts"));
            }
        }
        Ok(())
    }

    /// Tries the revoked `agents` and the last cursors before the loss, and records what the archive
    /// holds beyond the station's logs.
    pub(super) async fn probe_recovered_station(
        &self,
        target: &Target,
        loss: &Loss,
        agents: &[Credential],
    ) -> Result<()> {
        let (workload, api, index) = (self.workload, &self.workload.api, target.organization_index);
        let person = &workload.permanent_persons[index];
        for node in &target.nodes {
            self.operator.wait_until_ready(node).await?;
        }
        for agent in agents {
            workload.probe_nodes(agent, api.list_node_indexes(index)).await;
        }
        let reads = api.list_node_indexes(index).flat_map(|node| {
            loss.cursors.iter().map(move |(realm, cursor)| {
                let query = EventQuery { after: Some(*cursor), ..EventQuery::default() };
                api.read_page_by_tokens(node, person, *realm, query)
            })
        });
        join_all(reads).await;
        if get_archive_directory(&target.organization).exists() {
            let commits = self.operator.retry_on_nodes(&target.nodes, list_unrecovered_commits);
            for (realm, commit_number) in commits.await? {
                api.recorder.add_record(Record::Archived { realm, commit_number, time: loss.time });
            }
        }
        Ok(())
    }
}

/// Returns when the station is uploading a volume, or after `UPLOAD_TIMEOUT`.
async fn wait_for_upload(target: &Target) {
    let initial_uploads = list_unfinished_uploads(&target.organization);
    let is_new = |path: &PathBuf| !initial_uploads.contains(path);
    let poll = async {
        while !list_unfinished_uploads(&target.organization).iter().any(is_new) {
            sleep(UPLOAD_POLL_INTERVAL).await;
        }
    };
    _ = timeout(UPLOAD_TIMEOUT, poll).await;
}

/// Returns the `--reopen` options that give up each highest claim in the `error` of `station recover`
/// which no node has reported, and keep the next one.
fn build_reopen_options(error: &str) -> String {
    let build_option = |reason: &str| {
        let (claim, remedy) = reason.split_once("; `station recover --reopen ")?;
        let (realm, counts) = remedy.split_once("@COUNT` keeps one of {")?;
        let count = counts.split_once('}')?.0.rsplit(", ").nth(1)?;
        (!claim.contains("reported by")).then(|| format!(" --reopen {realm}@{count}"))
    };
    let failures = error.split_once("the station lacks reported commits").unwrap_or_default().1;
    let reasons = failures.split("no node has sent the lost commits through").skip(1);
    reasons.filter_map(build_option).collect()
}
