//! The clients of a run. They use the public API and record every request and answer.

mod api;
mod disk_scan;
mod final_state;
mod grants;
mod load;
mod messages;
mod observers;
mod population;
mod reads;
mod tasks;
mod writes;

pub use self::writes::PermanentRefusal;
pub use api::{EventDraft, RecordedApi};
pub use population::{Realm, Workload};
