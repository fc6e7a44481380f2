//! Faults and operator procedures, and the limits within which they stay.

mod basic;
mod disks;
mod kinds;
mod node_logs;
mod procedures;
mod scenarios;
mod schedule;
mod simulated;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::Result;
use futures::future::try_join_all;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use realmlog_testkit::{ActiveImpairment, Faults, LocalFederation, Node, Organization};
use tokio::task::JoinSet;

use self::disks::Damage;
use self::kinds::FaultKind;
pub use self::schedule::{Schedule, ScheduleArguments};
use crate::archives::set_archive_available;
use crate::clients::{RecordedApi, Workload};
use crate::deployment::CORE_ORGANIZATION_COUNT;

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
    /// The nodes that are down while a procedure writes their files.
    reserved_nodes: BTreeSet<String>,
    /// The nodes that hold what a recovering station has lost, and so keep running.
    protected_nodes: BTreeSet<String>,
    /// The stations that shrink or recover in this episode, and so tolerate no damaged disk and no
    /// wrong clock.
    fragile_organizations: BTreeSet<usize>,
    lie_tasks: JoinSet<Infallible>,
    impairments: Vec<ActiveImpairment>,
}

impl<'a> FaultInjector<'a> {
    fn new(federation: &'a LocalFederation, workload: &'a Workload) -> Self {
        Self {
            federation,
            workload,
            api: &workload.api,
            damaged_nodes: BTreeMap::new(),
            corrupted_nodes: BTreeSet::new(),
            skewed_nodes: BTreeSet::new(),
            failing_nodes: BTreeSet::new(),
            killed_nodes: BTreeSet::new(),
            reserved_nodes: BTreeSet::new(),
            protected_nodes: BTreeSet::new(),
            fragile_organizations: BTreeSet::new(),
            lie_tasks: JoinSet::new(),
            impairments: Vec::new(),
        }
    }

    fn end_episode(&mut self) {
        self.damaged_nodes.retain(|_, damage| *damage == Damage::Latent);
        self.skewed_nodes.clear();
        self.failing_nodes.clear();
        self.protected_nodes.clear();
        self.fragile_organizations.clear();
    }

    /// Returns a description of what was done, or nothing if a running procedure rules it out.
    async fn apply_fault(
        &mut self,
        kind: FaultKind,
        target: &Target,
        rng: &mut StdRng,
    ) -> Result<Option<String>> {
        use FaultKind::*;
        let description = match kind {
            Kill | KillLeader | Pause | Restart | PowerLoss => {
                return self.interrupt_process(kind, target, rng).await;
            }
            ClockSkew => return self.skew_clock(target, rng).await,
            WipedDisk | StaleDisk | TruncatedDisk | CorruptDisk => {
                return self.damage_disk(kind, target, rng);
            }
            ShortDisk => return self.shorten_disks(target, rng).await,
            ArchiveOutage => {
                let has_archive = set_archive_available(&target.organization, false)?;
                return Ok(has_archive.then(|| target.organization.name().to_owned()));
            }
            NodePartition
            | OneWayNodePartition
            | PartialPartition
            | OrganizationPartition
            | OneWayOrganizationPartition => self.partition_network(kind, target, rng).await,
            LeaderUplinkLoss | SlowLeaderCpu | SlowLeaderDisk | SlowLeaderLinks => {
                return self.impair_leader(kind, target, rng).await;
            }
            Overload => Ok(self.multiply_load(rng)),
            LinkDelay => basic::delay_links(target, rng).await,
            SlowDisk | FullDisk | FailedSync => self.degrade_disks(kind, target, rng).await,
            InterruptedRecovery => self.remove_faults().await.map(|()| "all faults removed".into()),
            PacketLoss | ConnectionReset | SlowProcess => Ok(self.degrade_hosts(kind, target, rng)),
            LyingPeer => self.start_lies(rng),
            StationPowerLoss => self.cut_station_power(target).await,
            IsolatedRestart => self.restart_in_isolation(target, rng).await,
            MajorityRestart => self.restart_bare_majority(target).await,
            EmptyVoter | StaleVoter | StaleVoterCopiedDuringPartition => {
                self.roll_back_voter(kind, target).await
            }
            SlowLeaderLoss => self.destroy_slow_leader(target).await,
            StaleLeader => self.wake_stale_leader(target, rng).await,
            PartitionedRevocation => self.revoke_during_partition(target).await,
            InFlightRevocation => self.revoke_in_flight_event().await,
            LostReply => self.retry_after_lost_reply().await,
            StationKeyRotation | RootKeyRotation | RealmTransfer | StationResize
            | NodeReplacement | StationRestore | FailedTransfer | LossyRestore
            | RepeatedRestore | SkippedHolder => unreachable!("{kind:?} is a procedure"),
        };
        description.map(Some)
    }

    async fn choose_target(&self, kind: FaultKind, rng: &mut StdRng) -> Target {
        let single_nodes = CORE_ORGANIZATION_COUNT..self.api.organizations.len();
        let organization_index =
            if !single_nodes.is_empty() && kind.applies_to_single_node() && rng.random_bool(0.25) {
                rng.random_range(single_nodes)
            } else {
                [0, 0, 1, 2][rng.random_range(0..4)]
            };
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
    async fn remove_faults(&mut self) -> Result<()> {
        self.remove_simulated_faults().await;
        self.workload.load_multiplier.store(1, Ordering::Relaxed);
        try_join_all(self.impairments.drain(..).map(ActiveImpairment::remove)).await?;
        for organization in &self.api.organizations {
            set_archive_available(organization, true)?;
        }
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

    fn start_exited_nodes(&self) {
        for node in self.federation.list_local_nodes() {
            if !node.is_running() && !self.reserved_nodes.contains(&node.to_string()) {
                self.check_exit(&node);
                if let Err(error) = node.start() {
                    self.api.recorder.add_failure(format!("{error:#}"));
                }
            }
        }
    }

    /// Returns whether a fault may end the process of `node`.
    fn is_expendable(&self, node: &Node) -> bool {
        let name = node.to_string();
        !self.reserved_nodes.contains(&name) && !self.protected_nodes.contains(&name)
    }

    /// Kills `node`, and keeps it down until [`Self::release_node`].
    fn reserve_node(&mut self, node: &Node) -> Result<()> {
        self.kill_node(node)?;
        self.killed_nodes.remove(&node.to_string());
        self.reserved_nodes.insert(node.to_string());
        Ok(())
    }

    fn release_node(&mut self, node: &Node) -> Result<()> {
        self.reserved_nodes.remove(&node.to_string());
        node.start()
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

    fn save_consortium_files(&self) -> Result<()> {
        self.federation.save_consortium_files(&self.get_scratch_path(""))
    }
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
