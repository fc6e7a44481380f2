//! A station's old history in a directory or an S3-compatible store.
//!
//! The leader writes commits, not files, into volumes, and the Raft log carries the catalog of
//! volumes. One copy therefore serves all replicas, whatever their files look like.
//! `docs/archive.md` describes the objects.

mod adoption;
mod archive;
mod block;
mod catalog;
mod checking;
mod erasure;
mod error;
mod evidence_search;
mod expiry;
mod failed_reads;
mod index;
mod index_repair;
mod lease;
mod location;
mod lost_data;
mod manifest;
mod manifest_copy;
mod objects;
mod owner_sites;
mod reading;
mod release_check;
mod rollback;
mod skipping;
mod staged_file;
mod supplement;
#[cfg(test)]
mod tests;
mod unlisted;
mod unlisted_erasure;
mod volume;
mod writing;

pub use adoption::{Adoption, ArchivedRun, LaterVolume, Recoverer, UploadId};
pub use archive::{Archive, ArchiveOptions};
pub use catalog::{Catalog, CatalogUpdate};
pub use checking::ArchiveReport;
pub use error::{ArchiveError, Result};
pub use evidence_search::EvidenceSearch;
pub use lease::Lease;
pub use manifest::{Annotation, ArchivedGrant, VolumeSigner};
pub use objects::{ArchiveLocation, S3Credentials, S3Location};
pub use owner_sites::OwnerSites;
pub use rollback::RollbackProof;
pub use skipping::{DamageSkip, SkippedErrors};
pub use unlisted_erasure::ErasureContext;
pub use writing::Round;
