//! Writes a realm's new generation into its log, and keeps what answers a late claim.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_core::{RealmState, VerifiedCommit};
use realmlog_ledger::{CommitInput, LateTransfer, Ledger, LedgerBatch, LedgerError};
use realmlog_protocol::{Action, CommitHeader, Generation, Handoff, Hash, RealmId, decode, encode};

use super::{Machine, RealmMark, RecordKey, StationState, read_last_recovery};
use crate::generations::HeadLog;

const SCHEDULE_METADATA_NAME: &str = "scheduled_succession";
const LAST_NUMBER_METADATA_NAME: &str = "last_succession";
const LATE_TRANSFERS_METADATA_NAME: &str = "late_transfers";
const MAX_LATE_TRANSFERS_PER_REALM: usize = 8;

/// The succession that a realm's next commit carries.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ScheduledSuccession {
    pub generation: Generation,
    /// The length of the log for which a recovery has chosen the generation, so that a later import
    /// voids it. `None` for a stored generation, which holds until the log has any.
    pub commit_count: Option<u64>,
}

impl ScheduledSuccession {
    /// Returns the generation that follows a log of `commit_count` commits whose own is `logged`.
    fn select_generation(
        self,
        commit_count: u64,
        logged: Option<Generation>,
    ) -> Option<Generation> {
        let is_due = self.commit_count.map_or(logged.is_none(), |count| count == commit_count);
        let first_commit = self.generation.first_commit.min(commit_count);
        let first_commit = logged.unwrap_or_default().limit_first_commit(first_commit).max(1);
        is_due.then_some(Generation { first_commit, ..self.generation })
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum SuccessionUpdate {
    Schedule(Vec<(RealmId, ScheduledSuccession)>),
    /// Also stops the realm.
    RecordLateTransfer(RealmId, LateTransfer),
    /// Confirms the late transfer with this hash, unless another one of the realm is confirmed.
    ConfirmLateTransfer(RealmId, Hash),
}

/// Returns the generation that the next commit of `realm` in the `governed` ledger starts.
pub(crate) fn read_scheduled_generation(governed: &Ledger, realm: &RealmId) -> Option<Generation> {
    let scheduled: ScheduledSuccession =
        decode(&governed.get_realm_metadata(realm, SCHEDULE_METADATA_NAME)?).ok()?;
    let commit_count = governed.get_head(realm)?.number + 1;
    scheduled.select_generation(commit_count, governed.get_generation(realm))
}

/// Returns whether the `governed` log of `realm` has a succession after commit `number`.
pub(crate) fn has_succession_after(governed: &Ledger, realm: &RealmId, number: u64) -> bool {
    governed.get_generation(realm).is_some()
        && (governed.get_realm_metadata(realm, LAST_NUMBER_METADATA_NAME))
            .is_some_and(|value| decode::<u64>(&value).is_ok_and(|last| last > number))
}

/// Reads the headers of the successions that this station has made in `realm`, oldest first.
pub(crate) fn read_succession_headers(
    governed: &Ledger,
    realm: RealmId,
) -> Result<Vec<CommitHeader>, LedgerError> {
    let value = RecordKey::SuccessionHeaders(realm).read_value(governed)?;
    Ok(value.and_then(|value| decode(&value).ok()).unwrap_or_default())
}

pub(crate) fn read_late_transfers(governed: &Ledger, realm: &RealmId) -> Vec<LateTransfer> {
    let value = governed.get_realm_metadata(realm, LATE_TRANSFERS_METADATA_NAME);
    value.and_then(|value| decode(&value).ok()).unwrap_or_default()
}

pub(crate) fn list_late_transfers(governed: &Ledger) -> Vec<(RealmId, LateTransfer)> {
    let realms = governed.list_realm_metadata(LATE_TRANSFERS_METADATA_NAME).into_iter();
    let list_transfers =
        |(realm, _)| read_late_transfers(governed, &realm).into_iter().map(move |it| (realm, it));
    realms.flat_map(list_transfers).collect()
}

impl Machine {
    pub(super) fn update_successions(
        &self,
        batch: &mut LedgerBatch<'_>,
        update: SuccessionUpdate,
    ) -> Result<(), LedgerError> {
        match update {
            SuccessionUpdate::Schedule(successions) => {
                let realms = successions.iter().map(|(realm, _)| *realm);
                self.head_log.raise_counts(realms.clone().map(|id| (id, HeadLog::LOST_HISTORY)));
                self.shared.state.write().scheduled_realms.extend(realms);
                successions.iter().try_for_each(|(realm, scheduled)| {
                    let value = Some(encode(scheduled).into());
                    batch.set_realm_metadata(realm, SCHEDULE_METADATA_NAME, value)
                })
            }
            SuccessionUpdate::RecordLateTransfer(realm, transfer) => {
                self.add_marks(batch, RealmMark::LostTransfer(transfer.station), &[realm])?;
                let mut transfers = read_late_transfers(&self.ledger, &realm);
                if transfers.len() < MAX_LATE_TRANSFERS_PER_REALM
                    && transfers.iter().all(|known| known.commit != transfer.commit)
                {
                    transfers.push(transfer);
                }
                write_late_transfers(batch, &realm, &transfers)
            }
            SuccessionUpdate::ConfirmLateTransfer(realm, hash) => {
                let mut transfers = read_late_transfers(&self.ledger, &realm);
                let has_confirmation = transfers.iter().any(|transfer| transfer.is_confirmed);
                let transfer = transfers.iter_mut().find(|transfer| transfer.commit.hash == hash);
                let Some(transfer) = transfer.filter(|_| !has_confirmation) else { return Ok(()) };
                transfer.is_confirmed = true;
                // A recovery that the claim has stopped then opens this station's branch for reads.
                if let Some(opening) = self.shared.state.write().openings.realms.get_mut(&realm) {
                    opening.drop_claim(&transfer.commit);
                }
                write_late_transfers(batch, &realm, &transfers)
            }
        }
    }

    /// Notes that every commit of `realm`, which has just opened, precedes the recovery.
    pub(super) fn record_late_opening(
        &self,
        batch: &mut LedgerBatch<'_>,
        realm: RealmId,
    ) -> Result<(), LedgerError> {
        // A former station can have committed a takeover at any time.
        let has_own_head =
            self.ledger.read_membership(&realm, RealmState::needs_handoff) == Some(false);
        let is_signing = self.shared.state.read().check_operational().is_ok();
        match read_last_recovery(&self.ledger)?.filter(|_| has_own_head && is_signing) {
            Some((key_epoch, _)) => {
                let value = encode(&(key_epoch, self.ledger.get_commit_count(&realm)));
                RecordKey::LateOpening(realm).write_value(batch, &value)
            }
            None => Ok(()),
        }
    }

    /// Call it for a state that has been loaded from a checkpoint.
    pub(super) fn load_scheduled_realms(&self, state: &mut StationState) {
        let values = self.ledger.list_realm_metadata(SCHEDULE_METADATA_NAME);
        state.scheduled_realms = values.into_iter().map(|(realm, _)| realm).collect();
        let realms = state.scheduled_realms.iter();
        self.head_log.raise_counts(realms.map(|realm| (*realm, HeadLog::LOST_HISTORY)));
    }

    /// Gives each of `groups` the handoff that its commit needs. Only with `may_have_genesis` does it
    /// look at their entries.
    pub(super) fn assign_handoffs(
        &self,
        groups: &mut [CommitInput],
        may_have_genesis: bool,
    ) -> Result<(), LedgerError> {
        let state = self.shared.state.read();
        let checks_genesis = may_have_genesis
            && state.has_machine_version(&self.ledger, StationState::SUCCESSION_VERSION)?;
        for CommitInput { realm, handoff, entries, .. } in groups {
            let generation = if checks_genesis && self.ledger.get_head(realm).is_none() {
                let mut entries = entries.iter();
                let genesis =
                    entries.find(|it| matches!(it.get_event().action, Action::RealmCreate(_)));
                let is_continuation = genesis
                    .is_some_and(|it| it.get_event().begins_continuation())
                    && state
                        .has_machine_version(&self.ledger, StationState::RELEASE_0_4_VERSION)?;
                // The predecessor's name passes to this realm, so its tokens must be invalid here.
                (genesis.and_then(|genesis| self.create_genesis_generation(&state, realm, genesis)))
                    .or(is_continuation.then(|| Generation::default().create_successor(1, realm.0)))
            } else if state.scheduled_realms.contains(realm) {
                read_scheduled_generation(&self.ledger, realm)
            } else {
                None
            };
            *handoff = Handoff::from_parts(state.handoffs.get(realm).cloned(), generation);
        }
        Ok(())
    }

    /// Call it for each commit that this station has built.
    pub(super) fn account_for_succession(
        &self,
        batch: &mut LedgerBatch<'_>,
        commit: &VerifiedCommit,
    ) -> Result<(), LedgerError> {
        let header = commit.get_header();
        if self.shared.state.read().scheduled_realms.contains(&header.realm) {
            self.shared.state.write().scheduled_realms.remove(&header.realm);
            batch.set_realm_metadata(&header.realm, SCHEDULE_METADATA_NAME, None)?;
        }
        commit.get_succession().map_or(Ok(()), |it| self.record_succession(batch, header, it))
    }

    /// Stores what outlives a release of the realm, for a succession in the governed log.
    pub(super) fn record_succession(
        &self,
        batch: &mut LedgerBatch<'_>,
        header: &CommitHeader,
        generation: Generation,
    ) -> Result<(), LedgerError> {
        let CommitHeader { realm, number, .. } = *header;
        self.put_generations(batch, vec![(realm, generation)])?;
        batch.set_realm_metadata(
            &realm,
            LAST_NUMBER_METADATA_NAME,
            Some(encode(&number).into()),
        )?;
        let station = self.ledger.find_station_at(&realm, number);
        let mut headers = read_succession_headers(&self.ledger, realm)?;
        if station != Some(self.organization) || headers.contains(header) {
            return Ok(());
        }
        headers.push(*header);
        RecordKey::SuccessionHeaders(realm).write_value(batch, &encode(&headers))
    }
}

fn write_late_transfers(
    batch: &mut LedgerBatch<'_>,
    realm: &RealmId,
    transfers: &[LateTransfer],
) -> Result<(), LedgerError> {
    batch.set_realm_metadata(realm, LATE_TRANSFERS_METADATA_NAME, Some(encode(&transfers).into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scheduled_succession_is_valid_for_its_log_or_void() {
        let create = |first_commit| Generation { first_commit, offset: 5_000_000_000 };
        // The scheduled `first_commit` and count, the log's count and `first_commit`, and the result.
        for (first_commit, scheduled_count, commit_count, logged, expected) in [
            (8, Some(8), 8, None, Some(8)),
            (8, Some(8), 9, None, None),
            (8, Some(8), 8, Some(3), Some(3)),
            (8, None, 20, None, Some(8)),
            (8, None, 5, None, Some(5)),
            (0, None, 5, None, Some(1)),
            (8, None, 20, Some(8), None),
        ] {
            let scheduled = ScheduledSuccession {
                generation: create(first_commit),
                commit_count: scheduled_count,
            };
            let logged = logged.map(create);
            let generation = scheduled.select_generation(commit_count, logged);
            assert_eq!(generation, expected.map(create), "{scheduled:?} at {commit_count}");
            let check =
                |it: Generation| it.check_succession(logged.unwrap_or_default(), commit_count);
            assert_eq!(generation.map_or(Ok(()), check), Ok(()));
        }
    }
}
