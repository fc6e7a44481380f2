//! What a recovery has decided, or needs to know, about single realms. Marks are realm metadata of the governed ledger,
//! and exist from [`super::StationState::INTEGRITY_VERSION`] on.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_core::VerifiedEntry;
use realmlog_ledger::{AppliedCommit, Ledger, LedgerBatch, LedgerError};
use realmlog_protocol::{
    Generation, KeyEpoch, OrganizationId, RealmId, Rejection, decode, encode, reject,
};

use super::{Machine, StationState, read_generation};
use crate::generations::HeadLog;

/// The id whose [`RealmMark::Lost`] applies to every realm.
pub(crate) const ANY_REALM: RealmId = RealmId(realmlog_protocol::Hash::ZERO);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum RealmMark {
    /// The unfinished recovery has opened the realm, or found that another station governs it. On the
    /// control realm, it says that this recovery keeps every realm closed that lacks the mark.
    Open,
    /// On the control realm: the unfinished recovery signs although revocations may be missing.
    UnprovenRevocations,
    /// The realm waits for lost commits, which own keys from this epoch on may have certified.
    Awaited(KeyEpoch),
    /// The station may have lost the whole realm, whose genesis then names a grant of a control
    /// commit below this number or of another organization. The id is that of [`HeadLog::truncate_id`].
    Lost(u64),
    /// Another station's realm had this many commits when it was last transferred.
    Transferred(u64),
    /// A lost manifest may have held a generation of the realm that starts at or after this commit.
    UnknownGeneration(u64),
    /// Lost commits, whose positions have been used again, transferred the realm to this other station.
    LostTransfer(OrganizationId),
    /// A former station of the realm has certified another history after a recovery.
    Forked,
    /// The messages that the realm lacks in this many commits had expired before its transfer to this station.
    ExpiredBeforeTransfer(u64),
    /// In the last recovery, the operator has kept `commit_count` commits. That has also given up the
    /// heads through `abandoned_head` that their nodes cannot send.
    KeptCount { commit_count: u64, abandoned_head: Option<u64> },
    /// The realm's opening stems from a denial that has followed its first commit after the recovery, so
    /// the log lacks nothing. It needs [`StationState::RELEASE_0_4_VERSION`].
    LateDenial,
}

/// The variant of a [`RealmMark`]. A realm has at most one mark of each kind.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum MarkKind {
    Open,
    UnprovenRevocations,
    Awaited,
    Lost,
    Transferred,
    UnknownGeneration,
    LostTransfer,
    Forked,
    ExpiredBeforeTransfer,
    KeptCount,
    LateDenial,
}

impl RealmMark {
    /// Fails if `realm` has [`Self::LostTransfer`].
    pub fn check_lost_transfer(governed: &Ledger, realm: &RealmId) -> Result<(), Rejection> {
        match MarkKind::LostTransfer.read_mark(governed, realm) {
            Some(Self::LostTransfer(station)) => Err(reject!(
                Diverged,
                "realm {realm} was reopened although lost commits had transferred it to station {station}, and needs a successor realm"
            )),
            _ => Ok(()),
        }
    }

    fn get_kind(self) -> MarkKind {
        match self {
            Self::Open => MarkKind::Open,
            Self::UnprovenRevocations => MarkKind::UnprovenRevocations,
            Self::Awaited(_) => MarkKind::Awaited,
            Self::Lost(_) => MarkKind::Lost,
            Self::Transferred(_) => MarkKind::Transferred,
            Self::UnknownGeneration(_) => MarkKind::UnknownGeneration,
            Self::LostTransfer(_) => MarkKind::LostTransfer,
            Self::Forked => MarkKind::Forked,
            Self::ExpiredBeforeTransfer(_) => MarkKind::ExpiredBeforeTransfer,
            Self::KeptCount { .. } => MarkKind::KeptCount,
            Self::LateDenial => MarkKind::LateDenial,
        }
    }
}

impl MarkKind {
    pub fn read_mark(self, governed: &Ledger, realm: &RealmId) -> Option<RealmMark> {
        decode(&governed.get_realm_metadata(realm, self.get_metadata_name())?).ok()
    }

    pub fn has_mark(self, governed: &Ledger, realm: &RealmId) -> bool {
        self.read_mark(governed, realm).is_some()
    }

    /// Lists the realms that have a mark of this kind, in id order.
    pub fn list_realms(self, governed: &Ledger) -> Vec<RealmId> {
        let values = governed.list_realm_metadata(self.get_metadata_name());
        let mut realms = Vec::from_iter(values.into_iter().map(|(realm, _)| realm));
        realms.sort_unstable();
        realms
    }

    fn get_metadata_name(self) -> &'static str {
        match self {
            Self::Open => "recovery_open",
            Self::UnprovenRevocations => "recovery_unproven_revocations",
            Self::Awaited => "recovery_awaited",
            Self::Lost => "recovery_lost",
            Self::Transferred => "mirror_transferred",
            Self::UnknownGeneration => "recovery_unknown_generation",
            Self::LostTransfer => "recovery_lost_transfer",
            Self::Forked => "forked_by_former_station",
            Self::ExpiredBeforeTransfer => "expired_before_transfer",
            Self::KeptCount => "recovery_kept_count",
            Self::LateDenial => "recovery_late_denial",
        }
    }
}

impl Machine {
    pub(super) fn add_marks(
        &self,
        batch: &mut LedgerBatch<'_>,
        mark: RealmMark,
        realms: &[RealmId],
    ) -> Result<(), LedgerError> {
        if matches!(mark, RealmMark::Lost(_)) {
            // A later recovery can start from a backup that lacks the mark. The logs keep the counts, which
            // prove a realm intact if a skipped organization returns it whole.
            self.head_log.raise_counts(realms.iter().map(|realm| (*realm, 1)));
        }
        let name = mark.get_kind().get_metadata_name();
        realms
            .iter()
            .try_for_each(|realm| batch.set_realm_metadata(realm, name, Some(encode(&mark).into())))
    }

    pub(super) fn remove_marks(
        &self,
        batch: &mut LedgerBatch<'_>,
        kind: MarkKind,
        realms: &[RealmId],
    ) -> Result<(), LedgerError> {
        let name = kind.get_metadata_name();
        realms.iter().try_for_each(|realm| batch.set_realm_metadata(realm, name, None))
    }

    /// Removes the marks of a recovery that has ended, or that a halt has interrupted.
    pub(super) fn remove_recovery_marks(
        &self,
        batch: &mut LedgerBatch<'_>,
    ) -> Result<(), LedgerError> {
        if self.shared.state.read().recovery.is_some() {
            return Ok(());
        }
        [MarkKind::Open, MarkKind::UnprovenRevocations]
            .into_iter()
            .try_for_each(|kind| self.remove_marks(batch, kind, &kind.list_realms(&self.ledger)))
    }

    /// Ends the opening of `realm`, which has just taken a commit. A recovery of an earlier version has
    /// none, and keeps the realm open by a mark.
    pub(super) fn end_opening(
        &self,
        batch: &mut LedgerBatch<'_>,
        realm: RealmId,
    ) -> Result<(), LedgerError> {
        let state = self.shared.state.read();
        if state.openings.realms.contains_key(&realm) {
            drop(state);
            self.shared.state.write().openings.realms.remove(&realm);
            if MarkKind::LateDenial.has_mark(&self.ledger, &realm) {
                self.remove_marks(batch, MarkKind::LateDenial, &[realm])?;
            }
            return Ok(());
        }
        let needs_mark = state.recovery.is_some()
            && !state.openings.has_begun
            && !MarkKind::Open.has_mark(&self.ledger, &realm)
            && state.has_machine_version(&self.ledger, StationState::INTEGRITY_VERSION)?;
        drop(state);
        if needs_mark { self.add_marks(batch, RealmMark::Open, &[realm]) } else { Ok(()) }
    }

    /// Returns the generation of the `realm` that `genesis` creates, if the station may have lost a
    /// history that began with the same event.
    pub(super) fn create_genesis_generation(
        &self,
        state: &StationState,
        realm: &RealmId,
        genesis: &VerifiedEntry,
    ) -> Option<Generation> {
        let grant = state.control.get_grant(&genesis.get_bundle().grant_id);
        let may_be_repeated = |id: RealmId| {
            matches!(MarkKind::Lost.read_mark(&self.ledger, &id), Some(RealmMark::Lost(commit_count))
                if grant.is_none_or(|grant| grant.commit_number < commit_count))
        };
        let seed = state.control.get_checkpoint().station_certificate.0;
        let is_needed = [HeadLog::truncate_id(realm), ANY_REALM].into_iter().any(may_be_repeated);
        is_needed.then(|| Generation::default().create_successor(1, seed))
    }

    /// Before [`StationState::SUCCESSION_VERSION`], stores that generation beside the log.
    pub(super) fn mark_created_realm(
        &self,
        batch: &mut LedgerBatch<'_>,
        AppliedCommit { commit, .. }: &AppliedCommit,
    ) -> Result<(), LedgerError> {
        let (realm, state) = (commit.get_header().realm, self.shared.state.read());
        let generation = self.create_genesis_generation(&state, &realm, &commit.get_entries()[0]);
        drop(state);
        match generation.filter(|_| commit.get_succession().is_none()) {
            Some(generation) => {
                let first_commit = read_generation(&self.ledger, &realm).limit_first_commit(1);
                self.put_generations(
                    batch,
                    vec![(realm, Generation { first_commit, ..generation })],
                )
            }
            None => Ok(()),
        }
    }
}
