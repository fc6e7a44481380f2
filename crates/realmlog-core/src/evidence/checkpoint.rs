//! Verified station certificates and authority checkpoints, and rules V4 and V5 on them.

use std::{cmp::Ordering, fmt, ops::Deref, sync::Arc};

use parking_lot::RwLock;
use realmlog_protocol::{
    AuthorityCheckpoint, Frontier, KeyLineage, KeyStanding, Rejection, RootAuthority,
    StationAuthority, Timestamp, judge_key, reject, require,
};

use super::{LogHandle, VerifiedBundle, revocation_forest::RevocationForest};
use crate::{CheckError, Pending};

/// A station certificate with its root and revocation log. Dereferences to the key's authority.
pub struct VerifiedStation {
    pub authority: StationAuthority,
    /// The root that signed the certificate.
    pub root: Arc<RootAuthority>,
    /// The log that every log of this key epoch must extend.
    pub(super) base_log: LogHandle,
}

impl VerifiedStation {
    pub fn get_lineage(&self) -> KeyLineage<'_> {
        KeyLineage { roots: &self.root.lineage, key_epoch: self.key_epoch }
    }

    /// Returns whether `other`, of the same organization, has a conflicting lineage.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        judge_key(self.get_lineage(), other.get_lineage()) == KeyStanding::Conflicting
    }
}

impl Deref for VerifiedStation {
    type Target = StationAuthority;

    fn deref(&self) -> &StationAuthority {
        &self.authority
    }
}

impl fmt::Debug for VerifiedStation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.authority.fmt(formatter)
    }
}

/// A checkpoint whose certificate is its organization's and whose log extends the certificate's.
#[derive(Clone)]
pub struct VerifiedCheckpoint {
    pub(super) checkpoint: AuthorityCheckpoint,
    pub(super) station: Arc<VerifiedStation>,
    pub(super) log: LogHandle,
    pub(super) forest: Arc<RwLock<RevocationForest>>,
}

impl fmt::Debug for VerifiedCheckpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.checkpoint.fmt(formatter)
    }
}

impl VerifiedCheckpoint {
    pub fn get_checkpoint(&self) -> &AuthorityCheckpoint {
        &self.checkpoint
    }

    pub fn get_station(&self) -> &Arc<VerifiedStation> {
        &self.station
    }

    /// Rule V5 against this checkpoint alone, for an admission at `time`.
    pub fn check_bundle(&self, bundle: &VerifiedBundle, time: Timestamp) -> Result<(), Rejection> {
        bundle.check_against_log(&self.forest.read(), self.log, time)
    }

    /// Rules V4 and V5 against a realm's `frontier`. Returns the new frontier if it advances.
    pub(crate) fn check_against_frontier(
        &self,
        frontier: Option<&Frontier>,
        bundle: &VerifiedBundle,
        time: Timestamp,
    ) -> Result<Option<Frontier>, CheckError> {
        let forest = self.forest.read();
        let retained_log = match frontier {
            Some(frontier) => self.find_retained_log(frontier, &forest)?,
            None => None,
        };
        bundle.check_against_log(&forest, retained_log.unwrap_or(self.log), time)?;
        Ok(retained_log.is_none().then(|| Frontier {
            key_epoch: self.station.key_epoch,
            root: self.station.root.get_evidence_id(),
            checkpoint: self.checkpoint,
        }))
    }

    /// Rule V4. Returns the frontier's log, or `None` if this checkpoint is higher.
    fn find_retained_log(
        &self,
        frontier: &Frontier,
        forest: &RevocationForest,
    ) -> Result<Option<LogHandle>, CheckError> {
        if self.checkpoint == frontier.checkpoint {
            return Ok(Some(self.log));
        }
        let (epoch, frontier_epoch) = (self.station.key_epoch, frontier.key_epoch);
        match epoch.cmp(&frontier_epoch) {
            Ordering::Less => Err(reject!(
                RetiredKeyEpoch,
                "the admission's key_epoch {epoch} is below the frontier's {frontier_epoch}"
            )
            .into()),
            Ordering::Greater => {
                let ancestor =
                    self.station.root.lineage.get(frontier_epoch.root_generation as usize);
                require!(
                    ancestor == Some(&frontier.root),
                    CheckpointConflict,
                    "the root of key_epoch {epoch} does not descend from the frontier's root {}",
                    frontier.root
                );
                Ok(None)
            }
            Ordering::Equal => {
                let AuthorityCheckpoint { station_certificate, revocation_hash, .. } =
                    frontier.checkpoint;
                require!(
                    self.checkpoint.station_certificate == station_certificate,
                    CheckpointConflict,
                    "key_epoch {epoch} already has station certificate {station_certificate}"
                );
                let frontier_log = forest
                    .get_handle(&revocation_hash)
                    .ok_or(Pending::MissingEvidence(revocation_hash))?;
                if forest.has_prefix(frontier_log, self.log) {
                    return Ok(Some(frontier_log));
                }
                require!(
                    forest.has_prefix(self.log, frontier_log),
                    CheckpointConflict,
                    "revocation log {} forks from the frontier's log {revocation_hash}",
                    self.checkpoint.revocation_hash
                );
                Ok(None)
            }
        }
    }
}
