//! Applies the schedule's node, disk and link faults to this host's nodes.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use realmlog_testkit::{Node, Organization};

use super::Deployment;
use crate::clock::sleep_until;
use crate::model::Micros;
use crate::model::schedule::ScheduledFault;
use crate::workload::{FaultKind, format_key};

/// Nodes are selected this long before a fault, so that every host sees the same leader.
const SELECTION_LEAD_TIME: Micros = 200_000;
const SLOW_DISK_FSYNC_DELAY_MS: u64 = 80;

impl Deployment {
    /// Applies each fault at its time after `start_time`, and returns when all have been undone.
    /// A fault that would outlast the drain ends with it.
    pub async fn run_faults(&self, start_time: Micros) -> Result<()> {
        let node_faults: Vec<_> = self
            .model
            .schedule
            .faults
            .iter()
            .map(|fault| self.run_node_fault(fault, start_time))
            .collect();
        tokio::try_join!(try_join_all(node_faults), self.run_link_faults(start_time)).map(drop)
    }

    async fn run_link_faults(&self, start_time: Micros) -> Result<()> {
        use FaultKind::*;
        let faults = self
            .model
            .schedule
            .faults
            .iter()
            .filter(|fault| matches!(fault.kind, SlowReceiver | Partition | OneWayPartition));
        for time in faults
            .flat_map(|fault| [fault.interval.start, fault.interval.end])
            .collect::<BTreeSet<_>>()
        {
            sleep_until(start_time + time).await;
            self.apply_link_conditions(Some(time)).await?;
        }
        Ok(())
    }

    async fn run_node_fault(&self, fault: &ScheduledFault, start_time: Micros) -> Result<()> {
        use FaultKind::*;
        if !fault.kind.is_leader_fault()
            && !matches!(
                fault.kind,
                OrganizationRestart
                    | StationMajorityLoss
                    | PowerLoss
                    | NodeLoss
                    | SlowDisk
                    | ReplaySourceCrash
            )
        {
            return Ok(());
        }
        sleep_until((start_time + fault.interval.start).saturating_sub(SELECTION_LEAD_TIME)).await;
        let mut nodes = match fault.kind {
            ReplaySourceCrash => Vec::from_iter(self.find_replay_source().await),
            NodeLoss => fault.lost_nodes.iter().map(|node| self.get_node(*node)).collect(),
            _ => self.select_replicas(fault).await,
        };
        nodes.retain(|node| node.spec().is_local);
        let faults: Vec<_> =
            nodes.iter().map(|node| apply_node_fault(node, fault, start_time)).collect();
        try_join_all(faults).await.map(drop)
    }

    /// Selects each target organization's leader, and then the nodes that follow it by index.
    async fn select_replicas(&self, fault: &ScheduledFault) -> Vec<Arc<Node>> {
        let selections =
            fault.organizations.iter().zip(&fault.node_counts).map(|(index, count)| async move {
                let organization = self.federation.organization(*index);
                let leader_index = find_leader_index(&organization).await;
                organization
                    .nodes()
                    .iter()
                    .cycle()
                    .skip(leader_index)
                    .take(*count)
                    .cloned()
                    .collect::<Vec<_>>()
            });
        join_all(selections.collect::<Vec<_>>()).await.concat()
    }

    /// Returns the non-leader node that serves the most history now, or that has served the most so far.
    async fn find_replay_source(&self) -> Option<Arc<Node>> {
        let read_served_bytes = async |node: &Node| {
            node.operator()
                .get_counters()
                .await
                .ok()?
                .get("federation_history_bytes_served")
                .copied()
        };
        let nodes: Vec<_> = self
            .federation
            .list_organizations()
            .iter()
            .flat_map(|organization| organization.nodes().to_vec())
            .collect();
        let rankings = nodes.into_iter().map(|node| async move {
            node.get_status().await.ok().filter(|status| !status.is_leader)?;
            let earlier_bytes = read_served_bytes(&node).await?;
            tokio::time::sleep(std::time::Duration::from_micros(SELECTION_LEAD_TIME / 2)).await;
            let bytes = read_served_bytes(&node).await?;
            Some(((bytes.saturating_sub(earlier_bytes), bytes), node))
        });
        join_all(rankings)
            .await
            .into_iter()
            .flatten()
            .max_by_key(|(ranking, _)| *ranking)
            .map(|(_, node)| node)
    }
}

/// Asks only this host's nodes, because another host may kill its node before that one answers.
async fn find_leader_index(organization: &Organization) -> usize {
    let requests: Vec<_> = organization.local_nodes().map(|node| node.get_status()).collect();
    let views =
        join_all(requests).await.into_iter().flatten().map(|status| status.consensus.health);
    views
        .filter_map(|health| Some((health.term, health.leader?)))
        .max()
        .map_or(0, |(_, leader)| leader.into())
}

async fn apply_node_fault(
    node: &Arc<Node>,
    fault: &ScheduledFault,
    start_time: Micros,
) -> Result<()> {
    sleep_until(start_time + fault.interval.start).await;
    eprintln!("{} on node {node}", format_key(fault.kind));
    if let Some(impairment) = fault.kind.get_impairment() {
        let impairment = node.impair(impairment).await?;
        sleep_until(start_time + fault.interval.end).await;
        return impairment.remove().await;
    }
    match fault.kind {
        FaultKind::SlowDisk => {
            node.update_faults(|faults| faults.disk.sync_delay_ms += SLOW_DISK_FSYNC_DELAY_MS)
                .await?
        }
        // It fails only if another fault has ended the process.
        FaultKind::LeaderFreeze => _ = node.pause(),
        FaultKind::PowerLoss => node.cut_power().await?,
        _ => {
            // `kill` blocks until the process is gone, so all selected nodes are frozen first. One may be down already.
            let _ = node.pause();
            tokio::task::yield_now().await;
            node.kill()?;
        }
    }
    sleep_until(start_time + fault.interval.end).await;
    match fault.kind {
        FaultKind::SlowDisk => {
            node.update_faults(|faults| faults.disk.sync_delay_ms -= SLOW_DISK_FSYNC_DELAY_MS).await
        }
        FaultKind::LeaderFreeze if node.is_running() => node.resume().await,
        FaultKind::LeaderFreeze | FaultKind::NodeLoss => Ok(()),
        _ if node.is_running() => Ok(()),
        _ => node.start(),
    }
}
