//! The control realm as clients and peers use it: reads, grants, revocations and their push.

mod addresses;
mod authority;
mod contacted_stations;
mod credentials;
mod events;
mod grant_history;
mod known_revocations;
mod long_revocation_logs;
mod notices;
mod screening;
mod successors;

pub use authority::AuthorityView;
pub(crate) use events::{ControlLimits, check_annotation_limits};
pub use events::{ControlReceipt, MAX_CONTROL_EVENTS};
pub use notices::RevocationReport;
pub(crate) use notices::{Notices, register_notice_handler, run_notice_sender};
pub(crate) use successors::SuccessorCheck;
