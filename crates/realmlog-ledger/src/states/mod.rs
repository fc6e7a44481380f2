//! Which realm states are in memory. `docs/storage.md` has the rules.
//!
//! A state is decoded without its realm's lock, so that a load delays only those who need it. An
//! unloaded large state leaves its partial state in memory, and has no delta.

mod budget;
mod loading;
mod preparation;
mod unloading;

pub use budget::StateBudget;
pub(crate) use budget::{StateAccount, StateUsage};
pub(crate) use loading::MAX_SMALL_STATE_BYTES;
pub use loading::mark_event_loop_thread;
pub use preparation::StateUse;
