//! Offline audit: a whole realm, or one event, verified from the realm's id alone.
//!
//! A node serves pages and proofs through an [`AuditSource`]. Verification trusts nothing that the
//! node says. `docs/audit.md` describes the commands and the file formats.

mod container;
mod encoded;
mod error;
mod events;
mod export;
mod export_verifier;
mod proof;
mod source;

pub use container::FileKind;
pub use encoded::Encoded;
pub use error::AuditError;
pub use events::{ExportedBodyStatus, ExportedEvent, read_export_events};
pub use export::{AuditPage, AuditPageRequest, ExportWriter};
pub use export_verifier::{ExportReport, verify_export, verify_export_with_head};
pub use proof::{EventProof, GrantLink, ProofReport, ProofRequest};
pub use source::AuditSource;
