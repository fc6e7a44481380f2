//! Verified evidence: station keys, delegation chains (rule V2) and revocation logs.

mod bundle;
mod cache;
mod checkpoint;
mod intake;
mod revocation_forest;

pub use bundle::VerifiedBundle;
pub(crate) use bundle::check_grant_link;
pub use cache::EvidenceCache;
pub use checkpoint::{VerifiedCheckpoint, VerifiedStation};
