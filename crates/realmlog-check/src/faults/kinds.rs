//! The kinds of fault.

use clap::ValueEnum;
use realmlog_testkit::Impairment;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    KillLeader,
    Pause,
    Restart,
    PowerLoss,
    NodePartition,
    OneWayNodePartition,
    PartialPartition,
    OrganizationPartition,
    OneWayOrganizationPartition,
    LinkDelay,
    ClockSkew,
    SlowDisk,
    FullDisk,
    ShortDisk,
    FailedSync,
    ArchiveOutage,
    WipedDisk,
    StaleDisk,
    TruncatedDisk,
    CorruptDisk,
    InterruptedRecovery,
    LeaderUplinkLoss,
    SlowLeaderCpu,
    SlowLeaderDisk,
    SlowLeaderLinks,
    Overload,
    PacketLoss,
    ConnectionReset,
    SlowProcess,
    LyingPeer,
    StationKeyRotation,
    RootKeyRotation,
    RealmTransfer,
    StationResize,
    NodeReplacement,
    // This kind and all below it need a healthy federation.
    StationRestore,
    StationPowerLoss,
    IsolatedRestart,
    MajorityRestart,
    EmptyVoter,
    StaleVoter,
    StaleVoterCopiedDuringPartition,
    SlowLeaderLoss,
    StaleLeader,
    PartitionedRevocation,
    InFlightRevocation,
    LostReply,
    // This kind and all below it open the episodes that follow `--duration`.
    FailedTransfer,
    LossyRestore,
    RepeatedRestore,
    SkippedHolder,
}

impl FaultKind {
    pub fn get_name(self) -> String {
        self.to_possible_value().expect("no kind is skipped").get_name().to_owned()
    }

    /// Returns whether the fault has steps that must succeed, so that it can only open an episode.
    pub fn needs_healthy_federation(self) -> bool {
        self as u8 >= Self::StationRestore as u8
    }

    /// Returns whether it has episodes of its own, which take no time from the other kinds.
    pub fn has_own_episodes(self) -> bool {
        self as u8 >= Self::FailedTransfer as u8
    }

    /// Returns what it does to a leader that keeps running.
    pub fn get_impairment(self) -> Option<Impairment> {
        match self {
            Self::LeaderUplinkLoss => Some(Impairment::UplinkLoss),
            Self::SlowLeaderCpu => Some(Impairment::SlowCpu),
            Self::SlowLeaderDisk => Some(Impairment::SlowDisk),
            Self::SlowLeaderLinks => Some(Impairment::SlowLinks),
            _ => None,
        }
    }

    pub fn needs_simulation(self) -> bool {
        (Self::PacketLoss as u8..=Self::LyingPeer as u8).contains(&(self as u8))
    }

    /// Returns whether the promises tolerate it in a station of one node.
    pub fn applies_to_single_node(self) -> bool {
        use FaultKind::*;
        self.needs_simulation()
            || matches!(
                self,
                Kill | Pause | Restart | PowerLoss | LinkDelay | SlowDisk | FullDisk | FailedSync
            )
            || matches!(self, OrganizationPartition | OneWayOrganizationPartition)
            || matches!(self, StationKeyRotation | RootKeyRotation | PartitionedRevocation)
    }

    /// Returns whether an operator performs it, while later faults are applied.
    pub fn is_procedure(self) -> bool {
        (Self::StationKeyRotation as u8..=Self::StationRestore as u8).contains(&(self as u8))
            || self.has_own_episodes()
    }
}
