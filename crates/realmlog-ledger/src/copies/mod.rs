//! The stream by which a mirror copies its commits to the other nodes of its organization.
//!
//! The sender writes down the results of its own work while it applies a commit: the record as a
//! template, what the index needs, and the writes to the realm's state. A receiver appends those
//! without decoding an entry or running a rule. It collects the state writes, and applies them and
//! checks the digest when the state is next used or saved. See `journal/sibling-copies.md`.

mod early_runs;
mod frame;
mod receiver;
mod sender;

pub(crate) use frame::FrameWriter;
pub use frame::{CopiedRun, CopyFrame};
pub use receiver::CopyDecoder;
pub(crate) use sender::{CopyEncoder, is_copyable};
