//! Recovery from empty, stale and damaged disks, and the creation of a station.
//!
//! A node that doubts its disk stops using its Raft id for good, but keeps its files. It picks a
//! new id and exchanges [`Report`]s with its siblings until one of two things happens:
//!
//! - A quorum commits a membership with the new id, after the leader has verified its own state.
//!   The node then discards its data and joins. If its state and the leaders' are all damaged, it
//!   preserves its state instead.
//! - No quorum can exist. One node, the seed, then starts a new lineage from its own log.

mod damage_check;
mod directory;
mod inspection;
mod item_repair;
mod planning;
mod preservation;
mod rebuild;
mod relocation;
mod report;
mod rollback;
mod verification;

pub(crate) use self::damage_check::{
    DamageCheck, handle_state_verdict, handle_verify_state, request_state_verdicts,
};
pub use self::directory::initialize;
pub(crate) use self::directory::{
    Doubt, get_log_directory, read_init_marker, record_doubt, remove_directory, remove_init_marker,
};
pub(crate) use self::inspection::{Inspection, inspect_disk};
pub(crate) use self::item_repair::{collect_damaged_items, handle_item_request, repair_seed};
pub(crate) use self::planning::{Decision, SeedPlan, StationView};
pub use self::preservation::get_preserved_directory;
pub(crate) use self::preservation::{PreservationState, handle_preservation_request};
pub(crate) use self::rebuild::{create_empty_log, create_seed_log};
pub use self::relocation::{begin_move, check_unsealed, finish_move};
pub(crate) use self::report::Report;
pub(crate) use self::rollback::{
    LOST_COMMIT_MESSAGE, find_conflicting_entry, find_later_membership,
};
pub(crate) use self::verification::{
    StateVerification, handle_preservation_promise, request_verification,
};
