//! Verified evidence: station keys, delegation chains (rule V2) and revocation logs.

mod bundle;
mod cache;
mod checkpoint;
mod checkpoint_memo;
mod entry_memo;
mod hashed;
mod intake;
mod large_bundles;
mod prepared_part;
mod revocation_branches;
mod revocation_forest;
mod scope_summary;

pub use bundle::VerifiedBundle;
pub(crate) use bundle::check_grant_link;
pub use cache::{EvidenceCache, EvidencePin};
pub use checkpoint::{VerifiedCheckpoint, VerifiedStation};
pub use hashed::HashedEvidence;
pub use revocation_branches::{Branch, LogHandle};
pub use revocation_forest::{IndexedRevocation, RevocationArchive};
