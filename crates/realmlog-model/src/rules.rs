//! The planted bugs, each of which the search must find.

/// Replaces one rule of the design.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    /// Imports each claim when it arrives, as version 0.3.0 does.
    ImportsOnReport,
    /// Asks only the organizations that the backup knows, as version 0.3.0 does.
    AsksRestoredDirectory,
    /// Tells the members a generation instead of committing it, as version 0.3.0 does.
    KeepsGenerationBesideLog,
    /// Numbers the generations, which two restores of one backup do alike.
    CountsTermsInLog,
    OmitsFencing,
    PrefersLongestClaim,
    IgnoresConflicts,
    ReopensDespiteClaims,
    /// A reporter that is recovering too leaves out the claims that it has yet to import.
    OmitsRecordedClaims,
    /// Answers a late claim only while the station governs the realm, as version 0.3.0 does.
    ForgetsSuccessionOnRelease,
    IgnoresLateTransfers,
    /// Confirms a late transfer without the operator.
    ConfirmsLateTransfers,
    /// A diverged member applies no further commit, as in version 0.3.0.
    StopsDivergedMembers,
    /// A diverged member takes the branch of the latest key.
    RewindsDivergedMembers,
    /// Abandons a claim for a fork that no hash chain connects to it.
    AcceptsUnchainedForks,
    /// Drops a claim that conflicts with another station's commits in the mirror.
    DropsClaimsBesideMirror,
    TransfersDuringRecovery,
    /// A recovery does not ask the former station about the transfer in its backup.
    RevivesDeniedTenure,
    /// A denial after the reopened realm's first commit stops nothing.
    IgnoresLateDenials,
}

/// What a search can find wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Violation {
    /// A station continued a realm before a commit that a source had reported.
    ReportedCommitLost,
    /// Without an override, a station continued a realm before a commit that a node held.
    HeldCommitLost,
    TokenNamesTwoCommits,
    TwoStationsWithoutOverride,
    /// Two stations order the realm although every organization has reported to both.
    TwoStationsAfterReports,
    StoppedWithoutCause,
    /// A member is on a branch that a succession has replaced, and no station can show it that.
    DivergenceUnreported,
    /// A diverged member cannot apply a confirmed transfer that extends its branch.
    ConfirmedTransferRefused,
    AppliedCommitUndone,
    ForgedTransferApplied,
    /// After a lie, a recovery has ended without a commit that the honest organization holds.
    LieCostsCommit,
}

/// Each bug, and a violation that it causes.
pub const PLANTED_BUGS: [(Bug, Violation); 19] = [
    (Bug::ImportsOnReport, Violation::StoppedWithoutCause),
    (Bug::AsksRestoredDirectory, Violation::TwoStationsWithoutOverride),
    (Bug::KeepsGenerationBesideLog, Violation::TokenNamesTwoCommits),
    (Bug::CountsTermsInLog, Violation::TokenNamesTwoCommits),
    (Bug::OmitsFencing, Violation::HeldCommitLost),
    (Bug::PrefersLongestClaim, Violation::StoppedWithoutCause),
    (Bug::IgnoresConflicts, Violation::HeldCommitLost),
    (Bug::ReopensDespiteClaims, Violation::ReportedCommitLost),
    (Bug::OmitsRecordedClaims, Violation::HeldCommitLost),
    (Bug::ForgetsSuccessionOnRelease, Violation::DivergenceUnreported),
    (Bug::IgnoresLateTransfers, Violation::TwoStationsAfterReports),
    (Bug::ConfirmsLateTransfers, Violation::ForgedTransferApplied),
    (Bug::StopsDivergedMembers, Violation::ConfirmedTransferRefused),
    (Bug::RewindsDivergedMembers, Violation::AppliedCommitUndone),
    (Bug::AcceptsUnchainedForks, Violation::LieCostsCommit),
    (Bug::DropsClaimsBesideMirror, Violation::LieCostsCommit),
    (Bug::TransfersDuringRecovery, Violation::TwoStationsAfterReports),
    (Bug::RevivesDeniedTenure, Violation::TwoStationsWithoutOverride),
    (Bug::IgnoresLateDenials, Violation::TwoStationsAfterReports),
];

/// The rules and bounds of one search.
#[derive(Clone, Copy)]
pub struct Rules {
    pub bug: Option<Bug>,
    /// The most commits on all branches together, without the genesis.
    pub max_commit_count: u8,
    pub max_restore_count: u8,
    /// Whether alpha can transfer the realm to gamma.
    pub has_third_station: bool,
    /// Whether beta is a member from the genesis on, and nobody can be invited.
    pub has_fixed_members: bool,
}

impl Rules {
    pub fn has_bug(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }
}
