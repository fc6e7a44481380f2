//! Resolves the checkpoints of many admissions. An organization's admissions repeat one checkpoint
//! until its next revocation, so they share one [`VerifiedCheckpoint`].

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::{RwLock, RwLockReadGuard};
use realmlog_protocol::{AuthorityCheckpoint, OrganizationId};

use super::{EvidenceCache, VerifiedCheckpoint};
use crate::{CheckError, table::prefetch_shared};

/// Anyone can invent organizations, so a full memo is emptied.
const MAX_ORGANIZATION_COUNT: usize = 4_096;

/// The last valid checkpoint of each recent organization.
pub(super) type CheckpointMemo = RwLock<HashMap<OrganizationId, Arc<VerifiedCheckpoint>>>;

type Resolution = Result<Arc<VerifiedCheckpoint>, Box<CheckError>>;

impl EvidenceCache {
    /// Returns [`Self::resolve_checkpoint`] of each of `checkpoints`.
    pub(crate) fn resolve_checkpoints<'a>(
        &self,
        checkpoints: impl Iterator<Item = &'a AuthorityCheckpoint> + Clone,
    ) -> Vec<Resolution> {
        let mut memo = self.checkpoint_memo.read();
        checkpoints
            .clone()
            .filter_map(|checkpoint| memo.get(&checkpoint.organization))
            .for_each(|known| prefetch_shared(known, size_of::<VerifiedCheckpoint>()));
        let resolve_checkpoint =
            |checkpoint: &AuthorityCheckpoint| match memo.get(&checkpoint.organization) {
                Some(known) if known.checkpoint == *checkpoint => Ok(known.clone()),
                _ => RwLockReadGuard::unlocked(&mut memo, || self.memoize_checkpoint(checkpoint)),
            };
        checkpoints.map(resolve_checkpoint).collect()
    }

    fn memoize_checkpoint(&self, checkpoint: &AuthorityCheckpoint) -> Resolution {
        let verified = Arc::new(self.resolve_checkpoint(checkpoint)?);
        let mut memo = self.checkpoint_memo.write();
        if memo.len() >= MAX_ORGANIZATION_COUNT {
            memo.clear();
        }
        memo.insert(checkpoint.organization, verified.clone());
        Ok(verified)
    }
}
