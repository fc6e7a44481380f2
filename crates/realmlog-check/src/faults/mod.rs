//! The seeded fault schedule.
//!
//! A run is a series of episodes. Each applies a few overlapping faults, removes them, and waits
//! until the federation has recovered. The seed fixes each episode's kinds, targets and delays;
//! which node leads, and how many episodes fit, depend on timing.

mod basic;
mod disks;
mod kinds;
mod node_logs;
mod operations;
mod scenarios;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use realmlog_testkit::{Faults, LocalFederation, Node, Organization};
use tokio::time::{Instant, sleep};

use self::disks::Damage;
use self::kinds::FaultKind;
use crate::clients::{RecordedApi, Workload};
use crate::deployment::ORGANIZATION_COUNT;
use crate::history::Record;

const SUPERVISION_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct ScheduleArguments {
    /// Apply only these kinds of fault [default: all]
    #[arg(long, value_delimiter = ',', value_name = "KIND")]
    kinds: Vec<FaultKind>,
    /// The most faults in one episode
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..=100))]
    max_overlap: u32,
    /// Keep each episode's faults for this long [default: up to 3 s]
    #[arg(long, value_name = "SECONDS")]
    hold: Option<u32>,
}

/// The station that a fault applies to.
struct Target {
    organization_index: usize,
    organization: Arc<Organization>,
    /// All its nodes in random order. The leader is the first more often than the others.
    nodes: Vec<Arc<Node>>,
}

impl Target {
    fn get_minority_size(&self) -> usize {
        self.nodes.len() / 2
    }
}

/// Applies faults, and tracks enough to stay within what the promises tolerate. Nodes are
/// identified by name.
pub struct FaultInjector<'a> {
    federation: &'a LocalFederation,
    workload: &'a Workload,
    api: &'a RecordedApi,
    /// At most a minority of each station.
    damaged_nodes: BTreeMap<String, Damage>,
    /// The nodes of which a fault has ever truncated or altered a file.
    corrupted_nodes: BTreeSet<String>,
    /// At most a minority of each station.
    skewed_nodes: BTreeSet<String>,
    /// The nodes whose writes failed in this episode, which may therefore stop.
    failing_nodes: BTreeSet<String>,
    /// The nodes that are down because a fault ended their process.
    killed_nodes: BTreeSet<String>,
    root_generations: [usize; ORGANIZATION_COUNT],
}

impl<'a> FaultInjector<'a> {
    pub fn new(federation: &'a LocalFederation, workload: &'a Workload) -> Self {
        Self {
            federation,
            workload,
            api: &workload.api,
            damaged_nodes: BTreeMap::new(),
            corrupted_nodes: BTreeSet::new(),
            skewed_nodes: BTreeSet::new(),
            failing_nodes: BTreeSet::new(),
            killed_nodes: BTreeSet::new(),
            root_generations: [0; ORGANIZATION_COUNT],
        }
    }

    /// Starts episodes until `duration` has passed, and finishes the last one.
    pub async fn run_schedule(
        &mut self,
        arguments: &ScheduleArguments,
        seed: u64,
        duration: Duration,
    ) -> Result<()> {
        self.save_root_keys()?;
        for node in &self.api.nodes {
            self.copy_disk(node).await?;
        }
        let (mut rng, deadline) = (StdRng::seed_from_u64(seed), Instant::now() + duration);
        while Instant::now() < deadline {
            self.run_episode(arguments, &mut rng).await?;
        }
        Ok(())
    }

    async fn run_episode(&mut self, arguments: &ScheduleArguments, rng: &mut StdRng) -> Result<()> {
        for kind in choose_kinds(arguments, rng) {
            let max_delay_ms = if rng.random() { 100 } else { 1_500 };
            sleep(Duration::from_millis(rng.random_range(0..max_delay_ms))).await;
            let result = self.inject_fault(kind, &mut StdRng::from_rng(rng)).await;
            result.with_context(|| format!("{} failed", kind.get_name()))?;
        }
        let random_hold = Duration::from_millis(rng.random_range(200..3_000));
        sleep(arguments.hold.map_or(random_hold, |seconds| Duration::from_secs(seconds.into())))
            .await;
        self.remove_faults().await?;
        self.api.recorder.print_progress("healed");
        tokio::select! {
            result = self.workload.wait_for_recovery() => result?,
            never = self.supervise_nodes() => match never {},
        }
        self.api.recorder.print_progress("recovered");
        self.damaged_nodes.retain(|_, damage| *damage == Damage::Latent);
        self.skewed_nodes.clear();
        self.failing_nodes.clear();
        Ok(())
    }

    async fn inject_fault(&mut self, kind: FaultKind, rng: &mut StdRng) -> Result<()> {
        let target = self.choose_target(kind, rng).await;
        let time = self.api.recorder.get_time();
        if kind.needs_healthy_federation() {
            self.api.recorder.print_progress(&format!(
                "{} starts at {}",
                kind.get_name(),
                target.organization.name()
            ));
        }
        let description = self.apply_fault(kind, &target, rng).await?;
        self.api.recorder.print_progress(&format!("{}: {description}", kind.get_name()));
        self.api.recorder.add_record(Record::Fault { kind: kind.get_name(), description, time });
        Ok(())
    }

    /// Returns a description of what was done.
    async fn apply_fault(
        &mut self,
        kind: FaultKind,
        target: &Target,
        rng: &mut StdRng,
    ) -> Result<String> {
        use FaultKind::*;
        match kind {
            Kill | KillLeader | Pause | Restart | PowerLoss => {
                self.interrupt_process(kind, target, rng).await
            }
            NodePartition
            | OneWayNodePartition
            | PartialPartition
            | OrganizationPartition
            | OneWayOrganizationPartition => self.partition_network(kind, target, rng).await,
            LinkDelay => basic::delay_links(target, rng).await,
            ClockSkew => self.skew_clock(target, rng).await,
            SlowDisk | FullDisk | FailedSync => self.degrade_disks(kind, target, rng).await,
            WipedDisk | StaleDisk | TruncatedDisk | CorruptDisk => {
                self.damage_disk(kind, target, rng)
            }
            InterruptedRecovery => self.remove_faults().await.map(|()| "all faults removed".into()),
            StationKeyRotation | RootKeyRotation => self.rotate_key(kind, target, rng).await,
            RealmTransfer => self.transfer_realm(rng).await,
            StationRestore => self.restore_station(target).await,
            StationPowerLoss => self.cut_station_power(target).await,
            MajorityRestart => self.restart_bare_majority(target).await,
            EmptyVoter | StaleVoter | StaleVoterCopiedDuringPartition => {
                self.roll_back_voter(kind, target).await
            }
            SlowLeaderLoss => self.destroy_slow_leader(target).await,
            StaleLeader => self.wake_stale_leader(target, rng).await,
            PartitionedRevocation => self.revoke_during_partition(target).await,
            InFlightRevocation => self.revoke_in_flight_event().await,
            LostReply => self.retry_after_lost_reply().await,
        }
    }

    async fn choose_target(&self, kind: FaultKind, rng: &mut StdRng) -> Target {
        let organization_index = [0, 0, 1, 2][rng.random_range(0..4)];
        let organization = self.federation.organization(organization_index);
        let mut nodes = organization.nodes().to_vec();
        nodes.shuffle(rng);
        if (rng.random_bool(0.4)
            || matches!(kind, FaultKind::KillLeader | FaultKind::SlowLeaderLoss))
            && let Some(leader) = organization.find_leader().await
        {
            nodes.sort_by_key(|node| node.id() != leader.id());
        }
        Target { organization_index, organization, nodes }
    }

    /// Clears every injected fault, and resumes or starts every node.
    pub async fn remove_faults(&mut self) -> Result<()> {
        let clear_faults = async |node: &Arc<Node>| {
            node.update_faults(|faults| *faults = Faults::default()).await?;
            if node.is_running() && node.is_paused() { node.resume().await } else { Ok(()) }
        };
        try_join_all(self.federation.list_local_nodes().iter().map(clear_faults)).await?;
        for node in &self.api.nodes {
            if self.killed_nodes.contains(&node.to_string()) {
                self.start_node(node)?;
            }
        }
        Ok(())
    }

    /// Starts nodes that exit, as a service manager does, until it is dropped.
    pub async fn supervise_nodes(&self) -> Infallible {
        loop {
            for node in self.federation.list_local_nodes().iter().filter(|node| !node.is_running())
            {
                self.check_exit(node);
                if let Err(error) = node.start() {
                    self.api.recorder.add_failure(format!("{error:#}"));
                }
            }
            sleep(SUPERVISION_INTERVAL).await;
        }
    }

    /// Records a failure if `node` has exited by itself without a disk fault.
    fn check_exit(&self, node: &Node) {
        let name = node.to_string();
        if node.is_running() || self.killed_nodes.contains(&name) {
            return;
        }
        if self.failing_nodes.contains(&name) || self.damaged_nodes.contains_key(&name) {
            self.api.recorder.print_progress(&format!("{node} stopped after a disk fault"));
        } else {
            self.api.recorder.add_failure(format!("{node} exited:\n{}", node.read_log_tail()));
        }
    }

    fn kill_node(&mut self, node: &Node) -> Result<()> {
        self.check_exit(node);
        self.killed_nodes.insert(node.to_string());
        node.kill()
    }

    async fn cut_power(&mut self, nodes: &[Arc<Node>]) -> Result<()> {
        nodes.iter().for_each(|node| self.check_exit(node));
        self.killed_nodes.extend(nodes.iter().map(|node| node.to_string()));
        try_join_all(nodes.iter().map(|node| node.cut_power())).await.map(drop)
    }

    fn start_node(&mut self, node: &Node) -> Result<()> {
        self.killed_nodes.remove(&node.to_string());
        node.start()
    }

    /// Returns the path of a key, backup or disk copy.
    fn get_scratch_path(&self, name: &str) -> PathBuf {
        self.federation.directory().join("scratch").join(name)
    }
}

fn choose_kinds(arguments: &ScheduleArguments, rng: &mut StdRng) -> Vec<FaultKind> {
    let enabled =
        if arguments.kinds.is_empty() { FaultKind::value_variants() } else { &arguments.kinds };
    let (opening, overlapping): (Vec<FaultKind>, Vec<_>) =
        enabled.iter().partition(|kind| kind.needs_healthy_federation());
    let mut kinds = Vec::new();
    if overlapping.is_empty() || rng.random_bool(0.6) {
        kinds.extend(opening.choose(rng));
    }
    for _ in kinds.len()..rng.random_range(1..=arguments.max_overlap) as usize {
        kinds.extend(overlapping.choose(rng));
    }
    kinds
}

/// Returns the first node of `target` that can be affected without exceeding a minority.
fn select_within_minority(target: &Target, is_affected: impl Fn(&String) -> bool) -> &Arc<Node> {
    let affected: Vec<_> =
        target.nodes.iter().filter(|node| is_affected(&node.to_string())).collect();
    if affected.len() < target.get_minority_size() { &target.nodes[0] } else { affected[0] }
}

fn format_nodes(nodes: &[Arc<Node>]) -> String {
    nodes.iter().map(|node| node.to_string()).collect::<Vec<_>>().join(",")
}
