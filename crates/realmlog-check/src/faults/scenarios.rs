//! Fault sequences that break naive implementations and that random faults rarely produce.
//! They only create the situation; the history checker judges the answers.

use std::slice;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use rand::RngExt;
use rand::rngs::StdRng;
use realmlog_testkit::{
    LinkRule, Node, PeerSelector, partition_nodes, partition_nodes_one_way, retry_until_ok,
};
use tokio::time::sleep;

use super::{FaultInjector, FaultKind, Target, format_nodes, select_within_minority};
use crate::clients::Realm;
use crate::deployment::{CORE_ORGANIZATION_COUNT, LIVENESS_TIMEOUT};
use crate::history::{Record, Time};

/// Several election timeouts.
const OUTAGE_DURATION: Duration = Duration::from_secs(4);
/// Lets a request reach a node's socket or send queue.
const SEND_DELAY: Duration = Duration::from_millis(300);
/// Below the election timeout.
const REPLICATION_DELAY_MS: f64 = 400.0;
const SLOW_LINK_BYTES_PER_SECOND: u64 = 300_000;
/// Takes over 2 s on the slow link.
const LARGE_BODY_BYTES: usize = 700_000;

impl FaultInjector<'_> {
    /// All nodes of a station lose power at once.
    pub(super) async fn cut_station_power(&mut self, target: &Target) -> Result<String> {
        self.cut_power(&target.nodes).await?;
        target.nodes.iter().try_for_each(|node| self.start_node(node))?;
        Ok(format_nodes(&target.nodes))
    }

    /// All nodes of an organization end at once, and restart while no peer is reachable. They may
    /// serve no older state, and after SIGKILL with intact disks they must serve one.
    pub(super) async fn restart_in_isolation(
        &mut self,
        target: &Target,
        rng: &mut StdRng,
    ) -> Result<String> {
        let (workload, index) = (self.workload, target.organization_index);
        let realms = workload.realms.iter().filter(|realm| realm.plan.members.contains(&index));
        let read_all_heads = || {
            join_all(workload.api.list_node_indexes(index).flat_map(|node| {
                realms.clone().map(move |realm| workload.read_head(node, index, realm))
            }))
        };
        workload.require_commits_from_all_members().await?;
        read_all_heads().await;
        let is_power_loss = rng.random();
        match is_power_loss {
            true => self.cut_power(&target.nodes).await?,
            false => target.nodes.iter().try_for_each(|node| self.kill_node(node))?,
        }
        partition_nodes(&target.nodes, &self.list_foreign_nodes(target)).await?;
        target.nodes.iter().try_for_each(|node| self.start_node(node))?;
        let is_damaged = |node: &Arc<Node>| self.damaged_nodes.contains_key(&node.to_string());
        if is_power_loss || target.nodes.iter().any(is_damaged) {
            sleep(OUTAGE_DURATION).await;
        } else {
            for realm in realms {
                let read_head = |node| workload.read_head(node, index, realm);
                workload.retry_on_nodes(&workload.permanent_persons[index], read_head).await?;
            }
        }
        Ok(format!("{}, is_power_loss {is_power_loss}", target.organization.name()))
    }

    /// A majority is killed, and one of its nodes restarts intact: commits must resume.
    pub(super) async fn restart_bare_majority(&mut self, target: &Target) -> Result<String> {
        let mut nodes = target.nodes.clone();
        nodes.sort_by_key(|node| !self.damaged_nodes.contains_key(&node.to_string()));
        let killed_nodes = &nodes[..=target.get_minority_size()];
        killed_nodes.iter().try_for_each(|node| self.kill_node(node))?;
        self.hold_outage(target, self.api.recorder.get_time()).await;
        self.start_node(&nodes[target.get_minority_size()])?;
        self.workload.require_commits_from_all_members().await?;
        Ok(format_nodes(killed_nodes))
    }

    /// A bare majority commits while the other nodes are cut off. One voter of that majority
    /// returns with an empty or stale disk, and the rest of it is unreachable. The voter and the
    /// lagging nodes are a majority by count, and must commit nothing.
    pub(super) async fn roll_back_voter(
        &mut self,
        kind: FaultKind,
        target: &Target,
    ) -> Result<String> {
        let voter = select_within_minority(target, |name| self.damaged_nodes.contains_key(name));
        self.repair_required_voter(target, voter).await?;
        let mut others: Vec<_> =
            target.nodes.iter().filter(|node| node.id() != voter.id()).cloned().collect();
        others.sort_by_key(|node| !self.damaged_nodes.contains_key(&node.to_string()));
        let (lagging_nodes, current_nodes) = others.split_at(target.get_minority_size());
        if kind == FaultKind::StaleVoter {
            self.copy_disk(voter).await?;
        }
        partition_nodes(lagging_nodes, &[current_nodes, slice::from_ref(voter)].concat()).await?;
        if kind == FaultKind::StaleVoterCopiedDuringPartition {
            self.workload.require_commits_from_all_members().await?;
            self.copy_disk(voter).await?;
        }
        self.workload.require_commits_from_all_members().await?;

        current_nodes.iter().try_for_each(|node| self.kill_node(node))?;
        self.replace_disk(voter, kind != FaultKind::EmptyVoter)?;
        let outage_start = self.api.recorder.get_time();
        self.start_node(voter)?;
        self.federation.heal_partitions().await?;
        self.hold_outage(target, outage_start).await;
        Ok(format!("{voter} with the lagging {}", format_nodes(lagging_nodes)))
    }

    async fn hold_outage(&self, target: &Target, start: Time) {
        sleep(OUTAGE_DURATION).await;
        let (organization, interval) =
            (target.organization.id(), self.api.recorder.get_interval_since(start));
        self.api.recorder.add_record(Record::MajorityLost { organization, interval });
    }

    /// The leader's messages to its siblings are delayed and no peer gets its commits. It then
    /// loses its disk, with everything that it has not replicated.
    pub(super) async fn destroy_slow_leader(&mut self, target: &Target) -> Result<String> {
        let node = select_within_minority(target, |name| self.damaged_nodes.contains_key(name));
        partition_nodes(slice::from_ref(node), &self.list_foreign_nodes(target)).await?;
        let rule = LinkRule {
            peers: PeerSelector::Siblings,
            delay_ms: REPLICATION_DELAY_MS,
            ..LinkRule::default()
        };
        node.update_faults(|faults| faults.link.rules.push(rule)).await?;
        sleep(OUTAGE_DURATION).await;
        self.replace_disk(node, false)?;
        self.start_node(node)?;
        Ok(node.to_string())
    }

    /// The leader is paused, its successor commits a revocation, and it wakes with requests of the
    /// revoked key in its socket. In most runs it cannot hear from its siblings then.
    pub(super) async fn wake_stale_leader(
        &mut self,
        target: &Target,
        rng: &mut StdRng,
    ) -> Result<String> {
        let agent = self.workload.require_agent(target.organization_index).await?;
        let mut leader = target.organization.wait_for_leader().await?;
        let is_damaged_follower = |node: &&Arc<Node>| {
            node.id() != leader.id() && self.damaged_nodes.contains_key(&node.to_string())
        };
        let damaged_followers = Vec::from_iter(target.nodes.iter().filter(is_damaged_follower));
        if damaged_followers.len() >= target.get_minority_size() {
            self.repair_required_voter(target, damaged_followers[0]).await?;
            leader = target.organization.wait_for_leader().await?;
        }
        let leader_index = self.api.find_node_index(&leader)?;
        self.workload.probe_nodes(&agent, [leader_index]).await;
        if rng.random_bool(0.75) {
            partition_nodes(slice::from_ref(&leader), &target.nodes).await?;
        }
        leader.pause()?;
        self.workload.require_revocation(&agent).await?;
        let wake_leader = async {
            sleep(SEND_DELAY).await;
            leader.resume().await
        };
        tokio::join!(self.workload.probe_nodes(&agent, [leader_index]), wake_leader).1?;
        Ok(leader.to_string())
    }

    /// A grant is revoked while its organization is cut off. Its key then tries every node, during
    /// the partition and after it.
    pub(super) async fn revoke_during_partition(&self, target: &Target) -> Result<String> {
        let agent = self.workload.require_agent(target.organization_index).await?;
        partition_nodes(&target.nodes, &self.list_foreign_nodes(target)).await?;
        self.workload.require_revocation(&agent).await?;
        let probe_all_nodes = || self.workload.probe_nodes(&agent, 0..self.api.nodes.len());
        let heal_and_probe = async {
            sleep(OUTAGE_DURATION / 2).await;
            self.federation.heal_partitions().await?;
            probe_all_nodes().await;
            anyhow::Ok(())
        };
        tokio::join!(probe_all_nodes(), heal_and_probe).1?;
        Ok(format!("grant {}", agent.grant_id()))
    }

    /// A revocation overtakes an admitted event on a slow link to the station.
    pub(super) async fn revoke_in_flight_event(&self) -> Result<String> {
        let (workload, realm) = (self.workload, &self.workload.realms[0]);
        let (_, signer_index) = self.find_station_and_peer(realm).await?;
        let agent = workload.require_agent(signer_index).await?;
        let leader = self.api.organizations[signer_index].wait_for_leader().await?;
        let leader_index = self.api.find_node_index(&leader)?;
        leader
            .update_faults(|faults| {
                faults.link.egress_bytes_per_second = Some(SLOW_LINK_BYTES_PER_SECOND)
            })
            .await?;
        let post = [self.api.sign_event(&agent, workload.draft_post(realm, 0, LARGE_BODY_BYTES))];
        let revoke = async {
            sleep(SEND_DELAY).await;
            workload.require_stored_revocation(&agent).await
        };
        tokio::join!(workload.submit_events(leader_index, &post), revoke).1?;
        Ok(format!("grant {} at {leader}", agent.grant_id()))
    }

    /// An event commits but its reply is lost. Its grant is revoked, and a retry must get a receipt.
    pub(super) async fn retry_after_lost_reply(&self) -> Result<String> {
        let (workload, realm) = (self.workload, &self.workload.realms[0]);
        let (station_index, signer_index) = self.find_station_and_peer(realm).await?;
        let [station, signer] =
            [station_index, signer_index].map(|index| &self.api.organizations[index]);
        let agent = workload.require_agent(signer_index).await?;
        let post = workload.sign_post(&agent, realm);
        let (event_id, signer_node) =
            (post.event.compute_id(), self.api.list_node_indexes(signer_index).start);
        let station_node = self.api.list_node_indexes(station_index).start;
        let reader =
            self.api.create_client(station_node, &workload.permanent_persons[station_index]);
        // An election during the partition keeps the event from the station, so this can repeat.
        let commit_without_reply = || async {
            self.federation.heal_partitions().await?;
            workload.require_commit(&agent, workload.draft_post(realm, 0, 0)).await?;
            partition_nodes_one_way(station.nodes(), signer.nodes()).await?;
            workload.submit_events(signer_node, slice::from_ref(&post)).await;
            Ok(reader.get_applied_event(realm.id, event_id).await?)
        };
        retry_until_ok(LIVENESS_TIMEOUT, commit_without_reply).await?;
        workload.require_revocation(&agent).await?;
        self.federation.heal_partitions().await?;
        let receipt = workload.require_receipt(&agent, &post).await?;
        Ok(format!("event {event_id} at {}", receipt.cursor))
    }

    /// Returns the indexes of the station of `realm` and of another organization.
    async fn find_station_and_peer(&self, realm: &Realm) -> Result<(usize, usize)> {
        let station = self.api.find_newest_head(realm.id).await?.station;
        let index =
            self.api.organizations.iter().position(|organization| organization.id() == station);
        let index = index.with_context(|| format!("station {station} is not in the federation"))?;
        Ok((index, (index + 1) % CORE_ORGANIZATION_COUNT))
    }
}
