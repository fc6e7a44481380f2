//! Faults of processes, links, clocks and disk speed. None of them destroys synced data.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use rand::rngs::StdRng;
use realmlog_testkit::{LinkRule, Node, partition_nodes, partition_nodes_one_way};

use super::{FaultInjector, FaultKind, Target, format_nodes, select_within_minority};
use crate::history::Record;

/// A span is sealed within 0.5 s, and must then be 1 s old.
const DROPPING_TIME: Duration = Duration::from_secs(2);
const CLOCK_OFFSETS_MS: [i64; 6] = [-1_800_000, -20_000, -700, 3_000, 60_000, 1_800_000];

impl FaultInjector<'_> {
    pub(super) async fn interrupt_process(
        &mut self,
        kind: FaultKind,
        target: &Target,
        rng: &mut StdRng,
    ) -> Result<Option<String>> {
        let node = &target.nodes[0];
        if !self.is_expendable(node) {
            return Ok(None);
        }
        match kind {
            // A signal fails only if the process has already ended, which `check_exit` judges.
            FaultKind::Pause => _ = node.pause(),
            FaultKind::PowerLoss => self.cut_power(&target.nodes[..1]).await?,
            FaultKind::Restart
                if rng.random() && node.is_responsive() && self.failing_nodes.is_empty() =>
            {
                node.stop().await?;
            }
            _ => self.kill_node(node)?,
        }
        if kind == FaultKind::KillLeader {
            let (organization, time) = (target.organization.id(), self.api.recorder.get_time());
            self.api.recorder.add_record(Record::LeaderKilled { organization, time });
        }
        if kind == FaultKind::Restart || (kind == FaultKind::PowerLoss && rng.random()) {
            self.start_node(node)?;
        }
        Ok(Some(node.to_string()))
    }

    pub(super) async fn partition_network(
        &self,
        kind: FaultKind,
        target: &Target,
        rng: &mut StdRng,
    ) -> Result<String> {
        use FaultKind::*;
        let (minority, majority) =
            target.nodes.split_at(rng.random_range(1..=target.get_minority_size().max(1)));
        let foreign_nodes = self.list_foreign_nodes(target);
        let organization_count = self.api.organizations.len();
        let peer_index = (target.organization_index + rng.random_range(1..organization_count))
            % organization_count;
        let mut sides = match (kind, rng.random()) {
            (PartialPartition, _) => [minority.to_vec(), majority[1..].to_vec()],
            (NodePartition | OneWayNodePartition, true) => [minority.to_vec(), majority.to_vec()],
            (NodePartition | OneWayNodePartition, false) => {
                [minority.to_vec(), [majority, &foreign_nodes].concat()]
            }
            (_, true) => [target.nodes.clone(), foreign_nodes],
            (_, false) => {
                [target.nodes.clone(), self.api.organizations[peer_index].nodes().to_vec()]
            }
        };
        sides.rotate_left(rng.random_range(0..2));
        let [senders, receivers] = &sides;
        match kind {
            OneWayNodePartition | OneWayOrganizationPartition => {
                partition_nodes_one_way(senders, receivers).await?
            }
            _ => partition_nodes(senders, receivers).await?,
        }
        Ok(format!("from {} to {}", format_nodes(senders), format_nodes(receivers)))
    }

    pub(super) fn list_foreign_nodes(&self, target: &Target) -> Vec<Arc<Node>> {
        let is_foreign = |node: &&Arc<Node>| node.id().organization != target.organization.id();
        self.api.nodes.iter().filter(is_foreign).cloned().collect()
    }

    pub(super) async fn skew_clock(
        &mut self,
        target: &Target,
        rng: &mut StdRng,
    ) -> Result<Option<String>> {
        if self.fragile_organizations.contains(&target.organization_index) {
            return Ok(None);
        }
        let node = select_within_minority(target, |name| self.skewed_nodes.contains(name));
        let offset_ms = CLOCK_OFFSETS_MS[rng.random_range(0..CLOCK_OFFSETS_MS.len())];
        self.skewed_nodes.insert(node.to_string());
        if offset_ms < 0 {
            let (organization, time) = (target.organization.id(), self.api.recorder.get_time());
            self.api.recorder.add_record(Record::SlowClock { organization, time });
        }
        node.update_faults(|faults| faults.clock_offset_ms = offset_ms).await?;
        Ok(Some(format!("{node} by {offset_ms} ms")))
    }

    /// Returns after a random part of the handover, so that the later faults meet each of its steps.
    pub(super) async fn impair_leader(
        &mut self,
        kind: FaultKind,
        target: &Target,
        rng: &mut StdRng,
    ) -> Result<Option<String>> {
        let leader = target.organization.find_leader().await;
        let Some((leader, impairment)) = leader.zip(kind.get_impairment()) else { return Ok(None) };
        self.impairments.push(leader.impair(impairment).await?);
        tokio::time::sleep(Duration::from_millis(rng.random_range(1_000..4_000))).await;
        Ok(Some(leader.to_string()))
    }

    pub(super) fn multiply_load(&self, rng: &mut StdRng) -> String {
        let multiplier = rng.random_range(5..=20);
        self.workload.load_multiplier.store(multiplier, Ordering::Relaxed);
        format!("{multiplier} times the load")
    }

    /// Makes some or all of a station's nodes drop history, and waits until they have had time to.
    /// A restored station needs the commits after its backup, so nothing is dropped meanwhile.
    pub(super) async fn shorten_disks(
        &self,
        target: &Target,
        rng: &mut StdRng,
    ) -> Result<Option<String>> {
        if !self.protected_nodes.is_empty() {
            return Ok(None);
        }
        let node_count =
            if rng.random() { target.nodes.len() } else { rng.random_range(1..target.nodes.len()) };
        for node in &target.nodes[..node_count] {
            node.update_faults(|faults| faults.disk.is_short = true).await?;
        }
        tokio::time::sleep(DROPPING_TIME).await;
        Ok(Some(format_nodes(&target.nodes[..node_count])))
    }

    /// Slows, fills or fails the disks of any number of a station's nodes.
    pub(super) async fn degrade_disks(
        &mut self,
        kind: FaultKind,
        target: &Target,
        rng: &mut StdRng,
    ) -> Result<String> {
        let node_count = if rng.random() { 1 } else { rng.random_range(1..=target.nodes.len()) };
        let (mut nodes, sync_delay_ms) =
            (target.nodes[..node_count].to_vec(), rng.random_range(20..1_500));
        if kind != FaultKind::SlowDisk {
            nodes.retain(|node| !self.protected_nodes.contains(&node.to_string()));
            self.failing_nodes.extend(nodes.iter().map(|node| node.to_string()));
        }
        for node in &nodes {
            node.update_faults(|faults| match kind {
                FaultKind::SlowDisk => faults.disk.sync_delay_ms = sync_delay_ms,
                FaultKind::FullDisk => faults.disk.is_full = true,
                _ => faults.disk.fail_sync = true,
            })
            .await?;
        }
        Ok(format_nodes(&nodes))
    }
}

pub(super) async fn delay_links(target: &Target, rng: &mut StdRng) -> Result<String> {
    let (node, delay_ms) = (&target.nodes[0], f64::from(rng.random_range(10..600)));
    let rule = LinkRule { delay_ms, jitter_ms: delay_ms, ..LinkRule::default() };
    node.update_faults(|faults| faults.link.rules.push(rule)).await?;
    Ok(format!("{node} by {delay_ms} ms"))
}
