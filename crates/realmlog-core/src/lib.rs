//! The check (rules V1 to V9) and the reducer. This crate has no I/O, clock or configuration.
//!
//! Every route by which an event arrives uses the same two stages:
//!
//! 1. A [`Verifier`] checks what needs no realm state, with one pooled signature batch per call,
//!    on any thread. Only it can construct a [`VerifiedEvent`] or a [`VerifiedCommit`].
//! 2. A [`RealmState`] checks the remaining rules in log order and applies the actions:
//!    [`RealmState::build_commits`] at the station, [`RealmState::apply_runs`] everywhere else.
//!
//! Either stage can answer [`Pending`], which is never a verdict: supply what is missing and retry.

mod applied;
mod commit_log;
mod control;
mod error;
mod evidence;
mod planted_bug;
mod realm;
mod signature_batch;
mod table;
pub mod testing;
mod verify;

pub use applied::{AppliedCommit, ChangeCursor, RealmHead};
pub use commit_log::Head;
pub use control::{
    AgentLineage, ControlCommit, ControlOutcome, ControlState, LiveGrant, RevocationHistory,
    RevocationStatus, VerifiedControlEvent, verify_control_events,
};
pub use error::{CheckError, CommitError, Pending};
pub use evidence::{
    Branch, EvidenceCache, EvidencePin, HashedEvidence, IndexedRevocation, LogHandle,
    RevocationArchive, VerifiedBundle, VerifiedCheckpoint, VerifiedStation,
};
pub use planted_bug::is_bug_planted;
pub use realm::{
    BuildJob, BuiltCommit, Circle, CommitSummary, History, MemoryHistory, RealmState, RecordMap,
    RecordTable, RemovalWork, RunJob, RunOutcome, StateDelta, StateSnapshot, WindowHistory,
    find_tenure_station,
};
pub use signature_batch::SignaturePolicy;
pub use verify::{
    BoxedEntry, RunError, Unverified, UnverifiedRun, VerifiedCommit, VerifiedEntry, VerifiedEvent,
    VerifiedRun, Verifier,
};
