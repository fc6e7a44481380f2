//! The task that drives the leader's `Sequencer`, and the stages that it runs for it.

mod admission;
mod archived_targets;
mod checked_commits;
mod delivery_costs;
mod driver;
mod event_loop_load;
mod foreign_receipts;
mod former_members;
mod forwarding;
mod full_disk;
mod inbox;
mod intake;
mod local_rules;
mod missing_evidence;
mod ordering;
mod overtaking;
mod receipts;
mod redaction_rules;
mod removals;
mod reply;
mod responses;
mod revoked_signers;
mod rules_versions;
mod sequencing;
mod stage_output;
mod state_waits;
mod transfers;
mod verification;
pub(crate) mod wire;

pub(crate) use delivery_costs::add_delivery_costs;
pub(crate) use driver::run_sequencer;
pub(crate) use event_loop_load::read_thread_cpu_time;
pub(crate) use inbox::Inbox;
pub(crate) use intake::register_intake;
pub(crate) use removals::RemovalPacer;
pub use reply::encode_outcomes;
pub(crate) use reply::{OutcomeHandler, Reply};
pub(crate) use revoked_signers::RevokedSigners;
pub(crate) use rules_versions::check_receiver;
pub(crate) use state_waits::{SiblingStates, register_state_handler};

use crate::replication::DeferredCommand;

type Input = realmlog_engine::sequencer::Input<Reply, DeferredCommand>;
