//! Realm states together with their stored logs, evidence and bodies.
//!
//! A [`Ledger`] is synchronous and thread-safe. Its methods use only the page cache unless their
//! documentation says that they block. `docs/storage.md` describes what it keeps and for how long.

mod applied;
mod apply;
mod batch;
mod bodies;
mod body_repair;
mod build;
mod catch_up;
mod changes;
mod checkpoint;
mod closed_redactions;
mod commit_facts;
mod commit_proofs;
mod commit_record;
mod content;
mod control_log;
mod copies;
mod deferred_redactions;
mod entry_reads;
mod erasure;
mod error;
mod evidence;
mod evidence_closure;
mod failure;
mod forks;
mod history;
mod history_reads;
mod keys;
mod late_transfer;
mod ledger;
mod ledgers;
mod legacy_redactions;
mod logged_commit;
mod maintenance;
mod mirror_damage;
mod missing_bodies;
mod prefetch;
mod priority;
mod realm;
mod realm_groups;
mod realm_queries;
mod realm_reader;
mod realm_writer;
mod recovery;
mod redacted_edits;
mod redactions;
mod remote;
mod retention;
mod revocation_archive;
mod revocation_log;
mod salvage;
mod scrub;
mod search;
mod side_record;
mod states;
mod summary_queries;
mod transfers;
mod unarchived_redactions;

pub use applied::{AppliedBatch, AppliedCommit, AppliedRun, CommitNotice};
pub use apply::{ApplyOutcome, RunInput};
pub use batch::LedgerBatch;
pub use bodies::BodyStatus;
pub use build::{BuildOutcome, CommitInput};
pub use catch_up::CatchUpCheck;
pub use changes::ChangeCursor;
pub use checkpoint::PendingCheckpoint;
pub use closed_redactions::{ClosedRedactions, RedactionChain, RedactionChainHash};
pub use copies::{CopiedRun, CopyDecoder, CopyFrame};
pub use entry_reads::{
    EntryAccess, EntryPage, EntryRequest, MissingBody, MissingBodyPage, StoredEntry,
};
pub use erasure::ScannedView;
pub use error::{LedgerError, Result};
pub use evidence_closure::{EvidenceBatch, EvidenceClosure, EvidenceReader};
pub use failure::{DamageHandler, FailureHandler, LedgerFailure};
pub use forks::{CertifiedCommit, CommitId, Fork, UnconfirmedTakeover};
pub use history::LedgerHistory;
pub use history_reads::{HistoryPage, HistoryRequest, OversizedRun, StoredCommit};
pub use late_transfer::LateTransfer;
pub use ledger::{BatchListener, Ledger, LedgerKind, LedgerOptions};
pub use ledgers::Ledgers;
pub use mirror_damage::MirrorDamage;
pub use missing_bodies::{RepairPlan, RepairScope};
pub use priority::{ThreadPriority, lower_thread_priority};
pub use realm::{RealmHead, RealmUsage};
pub use realmlog_store::{ExportedFile, StoreError};
pub use redactions::is_redaction_target;
pub use remote::{
    CommitRanges, Coverage, DroppedBlock, PrefixMark, ReleasePolicy, RemoteCommit, RemoteHistory,
    RemoteKey, allow_remote_wait, detect_pending_fetch,
};
pub use retention::{RetentionClock, RetentionPolicy};
pub use revocation_archive::DiskRevocationArchive;
pub use salvage::{SalvagedPage, SalvagedRealm, get_damaged_mirrors_directory};
pub use search::{
    EntryFilter, LogId, SearchIndex, SearchPage, SearchRange, SizedCache, map_in_parallel,
};
pub use states::{StateBudget, StateUse, mark_event_loop_thread};
pub use summary_queries::RealmOrganizations;
pub use transfers::{INCOMING_COPY_METADATA, TransferCommit};
