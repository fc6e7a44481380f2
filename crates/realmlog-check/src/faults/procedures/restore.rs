//! The loss of every disk of a station, and its recovery from an older backup and its peers.

use std::slice;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use realmlog_client::Credential;
use realmlog_testkit::{Node, retry_until_ok};
use serde_json::Value;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, sleep};

use crate::deployment::{CORE_ORGANIZATION_COUNT, LIVENESS_TIMEOUT};
use crate::faults::{Schedule, Target};

/// How long the load continues between a backup and the loss of the station.
const BACKUP_AGE: Duration = Duration::from_secs(2);
/// The catch-up time of P4. A revocation that no peer has stored by then is reported as lost.
const NOTICE_TIMEOUT: Duration = Duration::from_secs(30);

/// A station whose nodes run again, one of them from a backup.
pub struct Recovery {
    target: Target,
    pub node: Arc<Node>,
    revoked_agents: [Credential; 2],
    root_generation: OwnedMutexGuard<usize>,
}

impl Schedule<'_> {
    /// Only what the backup or a peer holds can be recovered. So no grant is issued after the
    /// backup, and the peers have every commit, body and revocation before the disks are destroyed.
    pub(super) async fn destroy_station(
        &self,
        target: Target,
        rng: &mut StdRng,
    ) -> Result<Recovery> {
        let (workload, operator, index) =
            (self.workload, &self.operator, target.organization_index);
        // No fault is applied yet, so each step has the liveness timeout.
        operator.set_heal_time(Some(Instant::now()));
        let node = self.injector.lock().await.find_intact_node(target.nodes.iter())?;
        let revoked_agents =
            [workload.require_agent(index).await?, workload.require_agent(index).await?];
        let grant_guard = workload.grant_gate.write().await;
        let backup = operator.create_file_name("backup");
        operator.retry_command(slice::from_ref(&node), &format!("station backup {backup}")).await?;
        tokio::join!(self.outdate_backup(&target, rng), sleep(BACKUP_AGE)).0?;

        let load_guard = workload.load_gate.write().await;
        workload.require_stored_revocation(&revoked_agents[0]).await?;
        workload.require_commits_from_all_members().await?;
        workload.wait_for_members().await?;
        self.revoke_while_idle(&target, &revoked_agents[1]).await?;
        let mut peer_leaders = Vec::new();
        for peer_index in (0..CORE_ORGANIZATION_COUNT).filter(|peer_index| *peer_index != index) {
            peer_leaders.push(self.protect_follower(peer_index).await?);
        }
        operator.set_heal_time(None);
        let mut injector = self.injector.lock().await;
        injector.fragile_organizations.insert(index);
        target.nodes.iter().try_for_each(|node| injector.replace_disk(node, false))?;
        // What a peer's leader holds only in memory must not count.
        for leader in peer_leaders {
            injector.kill_node(&leader)?;
            injector.start_node(&leader)?;
        }
        drop((load_guard, grant_guard));

        operator.run_command(Some(&node), &format!("station restore {backup}")).await?;
        target.nodes.iter().try_for_each(|node| injector.start_node(node))?;
        let root_generation = operator.root_generations[index].clone().lock_owned().await;
        Ok(Recovery { target, node, revoked_agents, root_generation })
    }

    /// Sometimes rotates a key and transfers a realm of the station, so that the backup lacks that.
    pub(super) async fn outdate_backup(&self, target: &Target, rng: &mut StdRng) -> Result<()> {
        let realms = self.workload.realms.iter();
        let realm = realms
            .filter(|realm| realm.plan.members.contains(&target.organization_index))
            .choose(rng)
            .context("the organization is in no realm")?;
        let offsets: Vec<_> =
            (0..rng.random_range(0..=2)).map(|_| rng.random_range(0..2)).collect();
        let (is_rotated, rotates_root) = (rng.random_bool(0.3), rng.random());
        let rotate_key = async {
            if is_rotated { self.operator.rotate_key(target, rotates_root).await } else { Ok(()) }
        };
        tokio::try_join!(self.operator.transfer_realm(realm, &offsets), rotate_key).map(drop)
    }

    /// A mirror is not durable, so one follower of the organization, which has every body, keeps
    /// running until the episode ends. Returns the leader.
    pub(super) async fn protect_follower(&self, organization_index: usize) -> Result<Arc<Node>> {
        let (workload, api) = (self.workload, &self.workload.api);
        let organization = &api.organizations[organization_index];
        let leader = organization.wait_for_leader().await?;
        let followers = organization.nodes().iter().filter(|node| node.id() != leader.id());
        let follower = self.injector.lock().await.find_intact_node(followers)?;
        let node = api.find_node_index(&follower)?;
        for realm in &workload.realms {
            if realm.plan.members.contains(&organization_index) {
                let reader = &workload.permanent_persons[organization_index];
                let head = workload.get_confirmed_head(realm.id).commit_number;
                let read_log = || workload.read_log(node, reader, realm, head);
                retry_until_ok(LIVENESS_TIMEOUT, read_log).await?;
            }
        }
        self.injector.lock().await.protected_nodes.insert(follower.to_string());
        Ok(leader)
    }

    pub(super) async fn recover_station(&self, recovery: Recovery) -> Result<()> {
        let Recovery { target, node, revoked_agents, root_generation } = recovery;
        let (operator, index, nodes) = (&self.operator, target.organization_index, [node]);
        let key = operator.certify_key(index, &nodes, *root_generation, false).await?;
        let members = operator.sign_members(&key).await?;
        let command = format!("station recover {key} --members {members} --wait 5");
        operator.retry_command(&nodes, &command).await?;
        for node in &target.nodes {
            operator.wait_until_ready(node).await?;
        }
        for agent in &revoked_agents {
            self.workload.probe_nodes(agent, self.workload.api.list_node_indexes(index)).await;
        }
        Ok(())
    }

    /// Revokes `agent` without asking any peer to store that, and without a later event that would
    /// carry it. Returns once a peer reports every revocation as stored.
    async fn revoke_while_idle(&self, target: &Target, agent: &Credential) -> Result<()> {
        self.workload.require_revocation(agent).await?;
        let check_peers = || async {
            let (mut total_count, mut max_peer_count) = (0, 0);
            for organization in &self.workload.api.organizations {
                let status = organization.wait_for_leader().await?.get_status().await?.station;
                let read_count = |pointer| {
                    status
                        .pointer(pointer)
                        .and_then(Value::as_u64)
                        .with_context(|| format!("the station status has no {pointer}"))
                };
                let own_count = read_count("/checkpoint/revocation_count")?;
                total_count += own_count;
                if organization.id() != target.organization.id() {
                    max_peer_count =
                        max_peer_count.max(own_count + read_count("/foreign_revocation_count")?);
                }
            }
            ensure!(
                max_peer_count == total_count,
                "no peer has stored more than {max_peer_count} of {total_count} revocations"
            );
            Ok(())
        };
        if let Err(error) = retry_until_ok(NOTICE_TIMEOUT, check_peers).await {
            self.workload.api.recorder.print_progress(&format!("{error:#}"));
        }
        Ok(())
    }
}
