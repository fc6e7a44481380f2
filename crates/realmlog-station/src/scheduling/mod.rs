//! The leader's bounded, fair queue, and the dispatcher that turns it into cycles.

mod budget;
mod dispatcher;
mod fair_queue;
mod lanes;
mod removals;
mod request;
mod send_window;
mod sender;
mod suspects;
mod work_queue;

pub(crate) use budget::Budget;
pub(crate) use dispatcher::{CyclePermit, run_dispatcher};
pub(crate) use lanes::Batch;
pub use request::encode_outcomes;
pub(crate) use request::{
    Job, OutcomeHandler, Reply, Request, Slot, Work, estimate_event_bytes, estimate_job_bytes,
    reject_jobs,
};
pub(crate) use send_window::{SendWindows, apply_send_window};
pub use sender::ClientId;
pub(crate) use sender::{Party, Sender};
pub(crate) use work_queue::{MAX_REQUEST_BYTES, MAX_TRANSACTION_REQUEST_BYTES, WorkQueue};
