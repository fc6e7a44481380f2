//! The replicated state of a recovery's realms. `docs/recovery.md` states the rules.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_ledger::{CommitId, Ledger, LedgerBatch, LedgerError, RealmHead};
use realmlog_protocol::{
    Hash, KeyEpoch, OrganizationId, RealmId, Rejection, decode, encode, reject,
};

use super::{Machine, MarkKind, RealmMark, RecordKey, StationState, read_last_recovery};

/// The most organizations that one claim names.
const MAX_HOLDER_COUNT: usize = 16;
/// Stands for the commit that replaces a denied transfer, which may not exist yet.
const DENIAL_HASH: Hash = Hash([0xff; 32]);
const OVERRULED_DENIALS_METADATA_NAME: &str = "recovery_overruled_denials";

/// The last commit of this station's tenures that a node holds, or a transfer to this station.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Claim {
    /// The hash is zero if version 0.3.0 has recorded the claim, and then matches every commit.
    pub commit: CommitId,
    /// Of this station's key in the commit's certificate, or in the transfer's acceptance.
    pub key_epoch: KeyEpoch,
    /// Whether the commit transfers the realm to this station.
    pub is_takeover: bool,
    /// The commit of the claimed log at which it was found to differ from another log.
    pub fork: Option<CommitId>,
    /// The claimed log's last transfer from `fork` on.
    pub last_transfer: Option<CommitId>,
    pub holders: BTreeSet<OrganizationId>,
    /// Whether the operator has given up the claim.
    pub is_dropped: bool,
}

impl Claim {
    pub fn new(commit: CommitId, key_epoch: KeyEpoch) -> Self {
        Self {
            commit,
            key_epoch,
            is_takeover: false,
            fork: None,
            last_transfer: None,
            holders: BTreeSet::new(),
            is_dropped: false,
        }
    }

    /// Returns a claim that conflicts with the transfer in commit `number`, and that no key outranks.
    pub fn create_denial(station: OrganizationId, number: u64) -> Self {
        let commit = CommitId { number, hash: DENIAL_HASH };
        Self {
            fork: Some(commit),
            last_transfer: Some(commit),
            holders: BTreeSet::from([station]),
            ..Self::new(commit, KeyEpoch::default())
        }
    }

    pub fn is_denial(&self) -> bool {
        self.commit.hash == DENIAL_HASH
    }

    /// Returns the value by which claims are ordered. The hash only breaks ties.
    pub fn get_rank(&self) -> (KeyEpoch, u64, Hash) {
        (self.key_epoch, self.commit.number, self.commit.hash)
    }

    /// Returns this claim with what `other`, a claim of the same commit, adds to it.
    pub fn merge(&self, other: &Self) -> Self {
        let holders = self.holders.iter().chain(other.holders.difference(&self.holders));
        Self {
            key_epoch: self.key_epoch.max(other.key_epoch),
            fork: other.fork.or(self.fork),
            last_transfer: other.last_transfer.or(self.last_transfer),
            holders: holders.take(MAX_HOLDER_COUNT).copied().collect(),
            ..*self
        }
    }
}

/// How far the recovery of one realm has come. A new claim returns it to `Collecting`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum RealmPhase {
    /// The claims are not settled. Only the recovery writes to the realm's mirror.
    Collecting,
    /// The log has every claim that counts, with its bodies, and this station governs it.
    Imported,
    /// The log has every claim that counts, and another station governs it or it is empty.
    Departed,
    /// The realm takes commits. The first one ends the opening.
    Open {
        /// False if the realm has provably lost no commit.
        needs_succession: bool,
    },
}

/// The recovery of one realm.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Opening {
    pub phase: RealmPhase,
    /// Grows with each change that voids an earlier decision.
    pub revision: u64,
    /// In descending rank.
    pub claims: Vec<Claim>,
    /// Own keys below this epoch were retired before the loss, so their commits are no claims.
    pub min_key_epoch: KeyEpoch,
    /// The number of commits in the restored log.
    pub restored_count: u64,
    /// A key of this epoch is known to have had the restored log.
    pub restored_epoch: KeyEpoch,
    /// Whether the operator has ended the wait for silent sources.
    pub is_reopened: bool,
}

impl Opening {
    pub fn is_open(&self) -> bool {
        matches!(self.phase, RealmPhase::Open { .. })
    }

    /// Returns whether the realm serves no reads.
    pub fn is_closed(&self) -> bool {
        matches!(self.phase, RealmPhase::Collecting | RealmPhase::Imported)
    }

    pub fn find_claim(&self, commit: &CommitId) -> Option<&Claim> {
        self.claims.iter().find(|claim| claim.commit == *commit)
    }

    /// Fails unless the realm takes commits.
    pub fn check_open(&self, realm: &RealmId) -> Result<(), Rejection> {
        let cause = match self.phase {
            RealmPhase::Open { .. } => return Ok(()),
            RealmPhase::Departed => "may have returned in lost commits",
            _ => "may have lost commits that the station has yet to import",
        };
        Err(reject!(StationUnavailable, "the station is recovering, and realm {realm} {cause}"))
    }

    fn add_claim(&mut self, claim: Claim) {
        match self.claims.iter_mut().find(|known| known.commit == claim.commit) {
            // The operator has overruled only the stations that had denied the transfer by then.
            Some(known) if known.is_denial() && known.is_dropped => {
                *known = Claim { is_dropped: false, ..claim };
                self.restart_decision();
            }
            Some(known) => *known = known.merge(&claim),
            None => {
                self.claims.push(claim);
                self.restart_decision();
            }
        }
        self.claims.sort_by_key(|claim| std::cmp::Reverse(claim.get_rank()));
    }

    pub(super) fn drop_claim(&mut self, commit: &CommitId) {
        if let Some(claim) = self.claims.iter_mut().find(|claim| claim.commit == *commit) {
            claim.is_dropped = true;
            self.restart_decision();
        }
    }

    fn restart_decision(&mut self) {
        self.phase = RealmPhase::Collecting;
        self.revision += 1;
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Openings {
    pub realms: BTreeMap<RealmId, Opening>,
    /// Whether the unfinished recovery has given each governed realm an opening.
    pub has_begun: bool,
    /// The organizations that the consortium has listed for the unfinished recovery.
    pub listed_members: Option<BTreeSet<OrganizationId>>,
}

impl Openings {
    /// Writes nothing for the default value, so that a replica of version 0.3.0 reads the checkpoint.
    pub(super) fn write_last_field<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if *self == Self::default() { Ok(()) } else { self.serialize(writer) }
    }

    pub(super) fn read_last_field<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes)?;
        if bytes.is_empty() { Ok(Self::default()) } else { borsh::from_slice(&bytes) }
    }

    /// Keeps the openings of the realms that are still closed or have had no commit.
    pub(super) fn end_recovery(&mut self) {
        self.has_begun = false;
        self.listed_members = None;
        self.realms.retain(|_, opening| opening.phase != RealmPhase::Departed);
    }
}

/// A change of [`Openings`]. One with a `revision` has no effect on an opening of another revision.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum OpeningUpdate {
    /// Forgets all reports, and gives each governed realm an opening.
    BeginRecovery,
    /// Gives an opening to each realm of [`StationState::list_legacy_claims`].
    ConvertLegacyClaims,
    ListMembers(BTreeSet<OrganizationId>),
    /// Only a denial affects a realm that this station governs without an opening, and gives it one.
    AddClaims(RealmId, Vec<Claim>),
    /// Gives up every claim except that of `kept_commit`, and sets [`RealmMark::KeptCount`].
    DropClaims {
        realm: RealmId,
        revision: u64,
        kept_commit: Option<CommitId>,
        kept_count: u64,
        abandoned_head: Option<u64>,
    },
    Reopen(Vec<RealmId>),
    /// Ends `Collecting`.
    FinishImport {
        realm: RealmId,
        revision: u64,
    },
    /// Ends `Imported`. Each item has a realm, its revision, and whether it needs a succession.
    Open(Vec<(RealmId, u64, bool)>),
    /// Removes an opening that is `Departed`.
    ConfirmDeparture {
        realm: RealmId,
        revision: u64,
    },
}

impl StationState {
    /// Returns the commit count with which the station has released `realm`, unless the `governed`
    /// log has passed it since.
    pub fn find_released_count(
        &self,
        governed: &Ledger,
        realm: &RealmId,
    ) -> Result<Option<u64>, LedgerError> {
        let Some(&count) = self.incomplete_realms.get(realm) else { return Ok(None) };
        let Some(head) = governed.get_head(realm) else { return Ok(Some(count)) };
        let value = RecordKey::for_released_realm(*realm).read_value(governed)?;
        Ok(value.and_then(|value| decode(&value).ok()).filter(|count| head.number < *count))
    }

    /// Lists the commits that a recovery of an earlier version awaits, in realms without an opening.
    pub fn list_legacy_claims(
        &self,
        governed: &Ledger,
    ) -> Result<Vec<(RealmId, Claim)>, LedgerError> {
        let mut realms = BTreeSet::from_iter(MarkKind::Awaited.list_realms(governed));
        realms.extend(self.incomplete_realms.keys().filter(|id| governed.get_head(id).is_some()));
        realms.retain(|realm| !governed.has_incoming_copy(realm));
        let mut claims = Vec::new();
        for realm in realms.into_iter().filter(|id| !self.openings.realms.contains_key(id)) {
            let (mark, head) =
                (MarkKind::Awaited.read_mark(governed, &realm), governed.get_head(&realm));
            let recorded = RecordKey::AwaitedCommit(realm).read_value(governed)?;
            let recorded = recorded.and_then(|value| decode::<u64>(&value).ok());
            let min_number = self.incomplete_realms.get(&realm).copied();
            let released_count = self.find_released_count(governed, &realm)?;
            let number = match min_number == released_count {
                true => recorded.filter(|number| Some(*number) >= released_count),
                false => recorded.max(min_number),
            };
            let is_awaited =
                |number: &u64| mark.is_some() || head.is_some_and(|head| head.number < *number);
            let key_epoch = match mark {
                Some(RealmMark::Awaited(key_epoch)) => key_epoch,
                _ => read_halt_key_epoch(governed)?,
            };
            if let Some(number) = number.filter(is_awaited) {
                claims.push((realm, Claim::new(CommitId { number, hash: Hash::ZERO }, key_epoch)));
            }
        }
        Ok(claims)
    }
}

/// Returns the lowest key epoch that can have signed lost data. The station had retired the earlier
/// keys before the loss, so it holds everything that it signed with them.
pub(crate) fn read_halt_key_epoch(governed: &Ledger) -> Result<KeyEpoch, LedgerError> {
    let value = RecordKey::HaltKeyEpoch.read_value(governed)?;
    Ok(value.and_then(|value| decode(&value).ok()).unwrap_or_default())
}

/// Returns each station whose denial of a transfer of `realm` the operator has overruled in the last
/// recovery, with the number of that commit.
pub(crate) fn read_overruled_denials(
    governed: &Ledger,
    realm: &RealmId,
) -> BTreeSet<(OrganizationId, u64)> {
    let value = governed.get_realm_metadata(realm, OVERRULED_DENIALS_METADATA_NAME);
    value.and_then(|value| decode(&value).ok()).unwrap_or_default()
}

/// See [`RecordKey::UncheckedKeyEpoch`].
pub(crate) fn read_unchecked_key_epoch(governed: &Ledger) -> Result<Option<KeyEpoch>, LedgerError> {
    let value = RecordKey::UncheckedKeyEpoch.read_value(governed)?;
    Ok(value.and_then(|value| decode(&value).ok()).flatten())
}

impl Machine {
    pub(super) fn update_openings(
        &self,
        batch: &mut LedgerBatch<'_>,
        update: OpeningUpdate,
    ) -> Result<(), LedgerError> {
        match update {
            OpeningUpdate::BeginRecovery => self.begin_recovery(batch)?,
            OpeningUpdate::ConvertLegacyClaims => self.convert_legacy_claims(batch)?,
            OpeningUpdate::ListMembers(members) => {
                let state = &mut *self.shared.state.write();
                if state.recovery.is_some() {
                    state.openings.listed_members.get_or_insert_default().extend(members);
                }
            }
            OpeningUpdate::AddClaims(realm, claims) => self.add_claims(batch, realm, claims)?,
            OpeningUpdate::DropClaims {
                realm,
                revision,
                kept_commit,
                kept_count,
                abandoned_head,
            } => {
                if self.has_phase(&realm, revision, RealmPhase::Collecting) {
                    let abandoned_head = match MarkKind::KeptCount.read_mark(&self.ledger, &realm) {
                        Some(RealmMark::KeptCount { abandoned_head: earlier_head, .. }) => {
                            abandoned_head.max(earlier_head)
                        }
                        _ => abandoned_head,
                    };
                    let mark = RealmMark::KeptCount { commit_count: kept_count, abandoned_head };
                    self.add_marks(batch, mark, &[realm])?;
                    self.overrule_denials(batch, &realm)?;
                }
                self.change_opening(&realm, revision, |opening| {
                    for claim in &mut opening.claims {
                        claim.is_dropped = Some(claim.commit) != kept_commit;
                    }
                    opening.restart_decision();
                })
            }
            OpeningUpdate::Reopen(realms) => {
                let openings = &mut self.shared.state.write().openings.realms;
                for realm in &realms {
                    openings.entry(*realm).and_modify(|opening| {
                        opening.is_reopened = true;
                        opening.revision += 1;
                    });
                }
            }
            OpeningUpdate::FinishImport { realm, revision } => {
                self.finish_import(batch, realm, revision)?
            }
            OpeningUpdate::Open(realms) => {
                for (realm, revision, needs_succession) in realms {
                    self.change_opening(&realm, revision, |opening| {
                        if opening.phase == RealmPhase::Imported {
                            opening.phase = RealmPhase::Open { needs_succession };
                        }
                    });
                    if self.has_phase(&realm, revision, RealmPhase::Open { needs_succession })
                        && !MarkKind::LateDenial.has_mark(&self.ledger, &realm)
                    {
                        self.record_late_opening(batch, realm)?;
                    }
                }
            }
            OpeningUpdate::ConfirmDeparture { realm, revision } => {
                if self.has_phase(&realm, revision, RealmPhase::Departed) {
                    self.shared.state.write().openings.realms.remove(&realm);
                }
            }
        }
        Ok(())
    }

    fn has_phase(&self, realm: &RealmId, revision: u64, phase: RealmPhase) -> bool {
        let state = self.shared.state.read();
        let opening = state.openings.realms.get(realm);
        opening.is_some_and(|opening| (opening.revision, opening.phase) == (revision, phase))
    }

    fn change_opening(&self, realm: &RealmId, revision: u64, change: impl FnOnce(&mut Opening)) {
        let state = &mut *self.shared.state.write();
        let opening = state.openings.realms.get_mut(realm);
        opening.filter(|opening| opening.revision == revision).map(change);
    }

    /// Returns an opening without claims for the present log of `realm`.
    fn create_opening(&self, realm: &RealmId) -> Result<Opening, LedgerError> {
        let min_key_epoch = read_halt_key_epoch(&self.ledger)?;
        let last_recovery = read_last_recovery(&self.ledger)?;
        Ok(Opening {
            phase: RealmPhase::Collecting,
            revision: 0,
            claims: Vec::new(),
            min_key_epoch,
            restored_count: self.ledger.get_commit_count(realm),
            restored_epoch: last_recovery.map_or(min_key_epoch, |(it, _)| it.max(min_key_epoch)),
            is_reopened: false,
        })
    }

    /// Returns whether the log through `head` is an incoming copy without its transfer to this station.
    /// A returning realm keeps the record of its copy beyond that transfer, until it is archived again.
    fn is_copy_before_takeover(
        &self,
        state: &StationState,
        head: &RealmHead,
    ) -> Result<bool, LedgerError> {
        let is_taken_over = head.station == self.organization
            && state.handoffs.contains_key(&head.realm)
            && state.covers_own_tenures(&head.realm, head.number)
            && state.has_machine_version(&self.ledger, StationState::RELEASE_0_4_VERSION)?;
        Ok(self.ledger.has_incoming_copy(&head.realm) && !is_taken_over)
    }

    fn begin_recovery(&self, batch: &mut LedgerBatch<'_>) -> Result<(), LedgerError> {
        let state = self.shared.state.read();
        let recovery = state.recovery.clone().filter(|_| !state.openings.has_begun);
        drop(state);
        let Some(recovery) = recovery else { return Ok(()) };
        self.convert_legacy_claims(batch)?;
        for kind in [MarkKind::KeptCount, MarkKind::LateDenial] {
            self.remove_marks(batch, kind, &kind.list_realms(&self.ledger))?;
        }
        for (realm, _) in self.ledger.list_realm_metadata(OVERRULED_DENIALS_METADATA_NAME) {
            batch.set_realm_metadata(&realm, OVERRULED_DENIALS_METADATA_NAME, None)?;
        }
        let state = &mut *self.shared.state.write();
        let mut openings = std::mem::take(&mut state.openings.realms);
        // The claims of an earlier recovery still count. Its overrides do not.
        for opening in openings.values_mut() {
            opening.is_reopened = false;
            opening.revision += 1;
            if opening.phase == RealmPhase::Collecting {
                opening.claims.iter_mut().for_each(|claim| claim.is_dropped = false);
            }
        }
        let control_realm = self.organization.derive_control_realm();
        for head in self.ledger.list_heads() {
            let earlier = openings.get(&head.realm);
            if earlier.is_some_and(|opening| opening.phase == RealmPhase::Collecting) {
                continue;
            }
            let mut opening = self.create_opening(&head.realm)?;
            opening.revision = earlier.map_or(0, |opening| opening.revision);
            // The station was upgraded after a skip, and had opened this realm.
            let was_open = recovery.is_authority_restored
                && recovery.check_realm_open(&self.ledger, &control_realm, &head.realm).is_ok();
            opening.is_reopened = was_open;
            if self.is_copy_before_takeover(state, &head)? {
                opening.phase = RealmPhase::Departed;
            } else if state.covers_own_tenures(&head.realm, head.number) {
                if head.station != self.organization {
                    opening.phase = RealmPhase::Departed;
                } else if was_open {
                    opening.phase = RealmPhase::Open { needs_succession: false };
                }
            }
            openings.insert(head.realm, opening);
        }
        state.openings.realms = openings;
        state.openings.has_begun = true;
        if let Some(recovery) = &mut state.recovery {
            recovery.reported_organizations = [self.organization].into();
        }
        self.remove_marks(batch, MarkKind::Open, &MarkKind::Open.list_realms(&self.ledger))
    }

    fn convert_legacy_claims(&self, batch: &mut LedgerBatch<'_>) -> Result<(), LedgerError> {
        let claims = self.shared.state.read().list_legacy_claims(&self.ledger)?;
        for (realm, claim) in claims {
            let opening =
                Opening { min_key_epoch: claim.key_epoch, ..self.create_opening(&realm)? };
            let opening = Opening { claims: vec![claim], ..opening };
            self.shared.state.write().openings.realms.insert(realm, opening);
        }
        self.remove_marks(batch, MarkKind::Awaited, &MarkKind::Awaited.list_realms(&self.ledger))
    }

    /// Records the denials in the opening of `realm`, which their stations repeat in each report.
    fn overrule_denials(
        &self,
        batch: &mut LedgerBatch<'_>,
        realm: &RealmId,
    ) -> Result<(), LedgerError> {
        let state = self.shared.state.read();
        let claims = state.openings.realms.get(realm).into_iter().flat_map(|it| &it.claims);
        let denials = claims.filter(|claim| claim.is_denial());
        let mut denials = BTreeSet::from_iter(
            denials.flat_map(|it| it.holders.iter().map(|id| (*id, it.commit.number))),
        );
        if denials.is_empty()
            || !state.has_machine_version(&self.ledger, StationState::RELEASE_0_4_VERSION)?
        {
            return Ok(());
        }
        drop(state);
        denials.extend(read_overruled_denials(&self.ledger, realm));
        batch.set_realm_metadata(
            realm,
            OVERRULED_DENIALS_METADATA_NAME,
            Some(encode(&denials).into()),
        )
    }

    fn add_claims(
        &self,
        batch: &mut LedgerBatch<'_>,
        realm: RealmId,
        mut claims: Vec<Claim>,
    ) -> Result<(), LedgerError> {
        let overruled = read_overruled_denials(&self.ledger, &realm);
        claims.retain(|claim| {
            !claim.is_denial()
                || claim.holders.iter().any(|id| !overruled.contains(&(*id, claim.commit.number)))
        });
        if claims.is_empty() && !overruled.is_empty() {
            return Ok(());
        }
        let state = &mut *self.shared.state.write();
        if !state.openings.realms.contains_key(&realm) {
            if self.ledger.get_head(&realm).is_some_and(|head| head.station == self.organization)
                && !state.incomplete_realms.contains_key(&realm)
            {
                if !claims.iter().any(Claim::is_denial)
                    || !state
                        .has_machine_version(&self.ledger, StationState::RELEASE_0_4_VERSION)?
                {
                    return Ok(());
                }
                self.add_marks(batch, RealmMark::LateDenial, &[realm])?;
            }
            state.openings.realms.insert(realm, self.create_opening(&realm)?);
        }
        if let Some(opening) = state.openings.realms.get_mut(&realm) {
            claims.into_iter().for_each(|claim| opening.add_claim(claim));
        }
        Ok(())
    }

    fn finish_import(
        &self,
        batch: &mut LedgerBatch<'_>,
        realm: RealmId,
        revision: u64,
    ) -> Result<(), LedgerError> {
        if !self.has_phase(&realm, revision, RealmPhase::Collecting) {
            return Ok(());
        }
        let head = self.ledger.get_head(&realm);
        if let Some(head) = head {
            // The operator may have dropped a commit that an earlier version has awaited.
            self.lower_awaited_commit(batch, realm, head.number)?;
        }
        let is_own = match head.filter(|head| head.station == self.organization) {
            Some(head) => !self.is_copy_before_takeover(&self.shared.state.read(), &head)?,
            None => false,
        };
        // A takeover completes its import itself, after a round of archiving.
        if is_own && !self.shared.state.read().handoffs.contains_key(&realm) {
            self.complete_import(batch, &realm)?;
        }
        let state = &mut *self.shared.state.write();
        let phase = if is_own { RealmPhase::Imported } else { RealmPhase::Departed };
        state.openings.realms.entry(realm).and_modify(|opening| opening.phase = phase);
        if !is_own && state.recovery.is_none() {
            state.openings.realms.remove(&realm);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn state_without_openings_has_the_encoding_of_the_previous_version() {
        let mut state = StationState::new(OrganizationId::ZERO);
        let previous_encoding = encode(&state);
        // `is_halted` and `recovery` were the last fields.
        state.is_halted = true;
        assert!(encode(&state).ends_with(&[1, 0]));

        state.openings.listed_members = Some([OrganizationId::ZERO].into());

        assert_eq!(decode::<StationState>(&encode(&state)).unwrap().openings, state.openings);
        let previous_state = decode::<StationState>(&previous_encoding).unwrap();
        assert_eq!(previous_state.openings, Openings::default());
    }
}
