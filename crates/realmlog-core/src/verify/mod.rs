//! Stage 1 of the check: everything that needs no realm state.

mod commit_hashes;
mod entries;
mod events;
mod runs;
mod unverified_run;
mod verified;

use std::sync::Arc;

pub(crate) use events::check_target_realm;
use realmlog_protocol::{ErrorCode, Hash, Rejection, Resume, Signed, StationSignature, require};
pub use runs::{RunError, VerifiedRun};
pub use unverified_run::UnverifiedRun;
pub(crate) use verified::EventFacts;
pub use verified::{BoxedEntry, VerifiedCommit, VerifiedEntry, VerifiedEvent};

use crate::{CheckError, EvidenceCache, SignaturePolicy, VerifiedStation};

/// Verifies events, entries and runs. Each call verifies all its signatures in one batch.
#[derive(Clone, Copy)]
pub struct Verifier<'a> {
    evidence: &'a EvidenceCache,
    policy: SignaturePolicy,
}

/// An input that did not pass, returned so that the caller can retry it.
#[derive(Debug)]
pub struct Unverified<T, E = CheckError> {
    pub input: T,
    pub error: E,
}

impl<'a> Verifier<'a> {
    pub fn new(evidence: &'a EvidenceCache, policy: SignaturePolicy) -> Self {
        Self { evidence, policy }
    }

    /// Returns the station that certified `commit_hash`. Whether it governs the realm is not checked.
    pub fn verify_certificate(
        &self,
        commit_hash: Hash,
        certificate: &StationSignature,
    ) -> Result<Arc<VerifiedStation>, CheckError> {
        self.verify_station_signature(commit_hash, certificate, ErrorCode::InvalidCertificate)
    }

    /// Returns the station certificate of the key epoch in which `resume` continues its realm.
    pub fn verify_resume(
        &self,
        resume: &Signed<Resume>,
    ) -> Result<Arc<VerifiedStation>, CheckError> {
        let station = self.evidence.get_station(&resume.station_certificate)?;
        require!(
            resume.is_signed_by(&station.root.key),
            InvalidSignature,
            "the Resume for realm {} is not signed by the root key",
            resume.realm
        );
        Ok(station)
    }

    fn verify_station_signature(
        &self,
        leaf: Hash,
        signature: &StationSignature,
        code: ErrorCode,
    ) -> Result<Arc<VerifiedStation>, CheckError> {
        let station = self.evidence.resolve_station(&signature.station_certificate, code)?;
        if self.policy == SignaturePolicy::Trusted || station.has_signed(leaf, signature) {
            return Ok(station);
        }
        let message =
            format!("{leaf} is not signed under station certificate {}", station.certificate_id);
        Err(Rejection::new(code, message).into())
    }
}
