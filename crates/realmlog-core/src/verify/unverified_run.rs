//! A run before stage 1, together with what an attempt that lacked evidence has derived from it.

use std::{borrow::Borrow, fmt, ops::Deref};

use realmlog_protocol::CertifiedRun;

use super::{commit_hashes::CommitHashes, entries::ResolvedEntry};
use crate::SignaturePolicy;

/// Dereferences to the run, which cannot be changed, so that its kept hashes stay its own.
pub struct UnverifiedRun {
    pub(super) certified: CertifiedRun,
    pub(super) attempt: Option<Box<EarlierAttempt>>,
}

/// The hashes and the evidence of one run. None of its entries' signatures is verified.
pub(super) struct EarlierAttempt {
    pub policy: SignaturePolicy,
    pub commits: Vec<CommitHashes>,
    pub entries: Vec<ResolvedEntry>,
}

impl From<CertifiedRun> for UnverifiedRun {
    fn from(certified: CertifiedRun) -> Self {
        Self { certified, attempt: None }
    }
}

impl Deref for UnverifiedRun {
    type Target = CertifiedRun;

    fn deref(&self) -> &CertifiedRun {
        &self.certified
    }
}

impl Borrow<CertifiedRun> for UnverifiedRun {
    fn borrow(&self) -> &CertifiedRun {
        self
    }
}

impl fmt::Debug for UnverifiedRun {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.certified.fmt(formatter)
    }
}
