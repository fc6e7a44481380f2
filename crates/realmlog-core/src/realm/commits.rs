//! Applies certified commits and builds new ones. Both run each entry through `apply_entry`.

use std::sync::Arc;

use foldhash::HashSet;
use realmlog_protocol::{
    Action, CommitCertificate, Cursor, EntriesSummary, Event, EventId, Genesis, OrganizationId,
    RULES_VERSION, Rejection, StateKey, StateValue, Timestamp, hash_entry,
    limits::MAX_ENTRIES_PER_COMMIT, reject, require,
};

use super::{Candidate, History, RealmState};
use crate::{
    CheckError, CommitError, Head, Pending, VerifiedBundle, VerifiedCommit, VerifiedEntry,
    verify::{EventFacts, check_target_realm},
};

/// The result of [`RealmState::build_commit`].
#[derive(Debug)]
pub struct BuiltCommit {
    /// For each input entry, its index in the commit or the reason why it is not there.
    pub verdicts: Vec<Result<u32, Rejection>>,
    /// `None` if no entry passed.
    pub commit: Option<VerifiedCommit>,
}

/// The commit whose entries are being applied.
struct OpenCommit {
    /// The position of the next entry.
    cursor: Cursor,
    timestamp: Timestamp,
    /// Not maintained for a commit of one entry, which cannot repeat an event.
    event_ids: HashSet<EventId>,
    has_several_entries: bool,
    has_final_entry: bool,
    has_authority_change: bool,
}

impl RealmState {
    /// Checks the next commit and applies it whole, or leaves the state unchanged.
    pub fn apply_commit(
        &mut self,
        commit: &VerifiedCommit,
        history: &impl History,
    ) -> Result<(), CommitError> {
        self.check_succession(commit)?;
        self.check_commit_fields(commit)
            .map_err(|rejection| CommitError::Invalid { entry_index: None, rejection })?;
        let mut open = self.open_commit(commit.header.timestamp, commit.entries.len());
        match self.apply_entries(commit, &mut open, history) {
            Ok(head) => {
                self.close_commit(head, open.has_authority_change);
                Ok(())
            }
            Err(error) => {
                self.map.roll_back();
                Err(error)
            }
        }
    }

    /// Applies the valid ones of `entries` as the next commit of `station`.
    ///
    /// `timestamp` is raised to the head's if it is lower. `handoff` is used only in the first
    /// commit after a transfer, and must be the former station's certificate for the head. Entries
    /// refused with `entry_after_final` or `invalid_entry_count` may pass in the next commit.
    /// On an error the state is unchanged, and `entries` keeps its contents; otherwise it is drained.
    pub fn build_commit(
        &mut self,
        station: &OrganizationId,
        timestamp: Timestamp,
        handoff: Option<&CommitCertificate>,
        entries: &mut Vec<VerifiedEntry>,
        history: &impl History,
    ) -> Result<BuiltCommit, Pending> {
        let genesis = entries.iter().find_map(|entry| match &entry.entry.event.action {
            Action::RealmCreate(genesis) if entry.facts.id.0 == self.log.realm.0 => {
                Some(&**genesis)
            }
            _ => None,
        });
        let handoff = handoff.filter(|_| self.needs_handoff());
        if let Err(rejection) = self.check_builder(station, genesis, handoff.is_some()) {
            let verdicts = entries.drain(..).map(|_| Err(rejection.clone())).collect();
            return Ok(BuiltCommit { verdicts, commit: None });
        }

        let mut open =
            self.open_commit(timestamp.max(self.log.get_head_timestamp()), entries.len());
        let mut verdicts = Vec::with_capacity(entries.len());
        for entry in entries.iter() {
            let entry_index = open.cursor.entry_index;
            verdicts.push(match self.apply_entry(entry, &mut open, history) {
                Ok(()) => Ok(entry_index),
                Err(CheckError::Invalid(rejection)) => Err(rejection),
                Err(CheckError::Pending(pending)) => {
                    self.map.roll_back();
                    return Err(pending);
                }
            });
        }
        let mut entries = std::mem::take(entries);
        let mut remaining_verdicts = verdicts.iter();
        entries.retain(|_| remaining_verdicts.next().is_some_and(Result::is_ok));
        let commit =
            (!entries.is_empty()).then(|| self.finish_built_commit(entries, handoff, &open));
        Ok(BuiltCommit { verdicts, commit })
    }

    /// A dry run of rules V1 and V6 to V9 for `event` as the first entry of the next commit.
    ///
    /// No signature is checked, not even a transfer's acceptance.
    pub fn check_event(
        &self,
        event: &Event,
        bundle: &Arc<VerifiedBundle>,
        timestamp: Timestamp,
        history: &impl History,
    ) -> Result<(), CheckError> {
        let facts = EventFacts {
            id: event.compute_id(),
            bundle: bundle.clone(),
            is_accepted_transfer: true,
        };
        event.check_structure()?;
        check_target_realm(event, facts.id, &self.log.realm)?;
        let open = self.open_commit(timestamp.max(self.log.get_head_timestamp()), 1);
        let candidate =
            Candidate { event, facts: &facts, cursor: open.cursor, timestamp: open.timestamp };
        self.check_candidate(candidate, &open, history)
    }

    /// Returns whether the next commit is the first after a transfer.
    pub fn needs_handoff(&self) -> bool {
        self.get_settings()
            .is_some_and(|settings| settings.tenure_start == self.log.get_next_number())
    }

    /// Returns the station and rules version of the next commit.
    fn find_governance(&self, genesis: Option<&Genesis>) -> Option<(OrganizationId, u32)> {
        let current =
            self.get_settings().map(|settings| (settings.station, settings.rules_version));
        current.or(genesis.map(|genesis| (genesis.station, genesis.rules_version)))
    }

    fn check_builder(
        &self,
        builder: &OrganizationId,
        genesis: Option<&Genesis>,
        has_handoff: bool,
    ) -> Result<(), Rejection> {
        let realm = self.log.realm;
        let (station, rules_version) = self
            .find_governance(genesis)
            .ok_or_else(|| reject!(UnknownRealm, "realm {realm} has no genesis"))?;
        require!(
            station == *builder,
            WrongStation,
            "the station of realm {realm} is organization {station}"
        );
        require!(
            is_supported(rules_version),
            UpgradeRequired,
            "{}",
            Pending::UnsupportedRulesVersion(rules_version)
        );
        require!(
            has_handoff == self.needs_handoff(),
            InvalidHandoff,
            "the former station's certificate for realm {realm} is missing"
        );
        Ok(())
    }

    /// Checks that the realm's station certified `commit` as the successor of the head.
    fn check_succession(&self, commit: &VerifiedCommit) -> Result<(), CommitError> {
        let (realm, number, header) = (self.log.realm, self.log.get_next_number(), &commit.header);
        if (header.realm, header.number) != (realm, number) {
            return Err(CommitError::Uncertified(reject!(
                WrongCommitNumber,
                "got commit {} of realm {}, expected commit {number} of realm {realm}",
                header.number,
                header.realm
            )));
        }
        let certifier = commit.certifier.as_ref().map(|certifier| certifier.organization);
        let Some((_, rules_version)) = self
            .find_governance(commit.genesis.as_deref())
            .filter(|(station, _)| certifier.is_none_or(|certifier| certifier == *station))
        else {
            return Err(CommitError::Uncertified(reject!(
                WrongStation,
                "commit {number} is not certified by the station of realm {realm}"
            )));
        };
        let head_hash = self.log.get_head_hash();
        if header.previous_hash != head_hash {
            return Err(CommitError::Fork(reject!(
                WrongPreviousHash,
                "commit {number} follows {}, expected {head_hash}",
                header.previous_hash
            )));
        }
        if !is_supported(rules_version) {
            return Err(Pending::UnsupportedRulesVersion(rules_version).into());
        }
        Ok(())
    }

    fn check_commit_fields(&self, commit: &VerifiedCommit) -> Result<(), Rejection> {
        let entry_count = commit.entry_count;
        require!(
            (1..=MAX_ENTRIES_PER_COMMIT).contains(&entry_count),
            InvalidEntryCount,
            "the commit has {entry_count} entries, expected 1 to {MAX_ENTRIES_PER_COMMIT}"
        );
        let (timestamp, head_timestamp) = (commit.header.timestamp, self.log.get_head_timestamp());
        require!(
            timestamp >= head_timestamp,
            DecreasingTimestamp,
            "timestamp {timestamp} is before the previous commit's {head_timestamp}"
        );
        if self.needs_handoff() {
            let certifier =
                commit.handoff_certifier.as_ref().map(|certifier| certifier.organization);
            require!(
                certifier == self.find_station_at(commit.header.number - 1),
                InvalidHandoff,
                "the first commit after a transfer lacks the former station's certificate"
            );
        } else {
            require!(
                commit.handoff.is_none(),
                InvalidHandoff,
                "the commit has a handoff, but does not follow a transfer"
            );
        }
        Ok(())
    }

    fn apply_entries(
        &mut self,
        commit: &VerifiedCommit,
        open: &mut OpenCommit,
        history: &impl History,
    ) -> Result<Head, CommitError> {
        let verdict =
            commit.entries.iter().try_for_each(|entry| self.apply_entry(entry, open, history));
        let rejection = match verdict {
            Ok(()) => commit.defect.as_deref().cloned(),
            Err(CheckError::Invalid(rejection)) => Some(rejection),
            Err(CheckError::Pending(pending)) => return Err(pending.into()),
        };
        if let Some(rejection) = rejection {
            return Err(CommitError::Invalid {
                entry_index: Some(open.cursor.entry_index),
                rejection,
            });
        }
        let map_root = self.map.compute_root();
        let head = self.log.build_next_head(
            open.timestamp,
            commit.header.entries_hash,
            commit.entry_count,
            map_root,
            |header| if *header == commit.header { commit.hash } else { header.compute_hash() },
        );
        if head.hash != commit.hash {
            let rejection = reject!(
                WrongStateDigest,
                "the commit has state digest {}, expected {}",
                commit.header.state_digest,
                head.header.state_digest
            );
            return Err(CommitError::Invalid { entry_index: None, rejection });
        }
        Ok(head)
    }

    /// Checks rules V4 to V9 and applies the entry. A failed entry changes nothing.
    fn apply_entry(
        &mut self,
        entry: &VerifiedEntry,
        open: &mut OpenCommit,
        history: &impl History,
    ) -> Result<(), CheckError> {
        let VerifiedEntry { entry, facts, checkpoint, .. } = entry;
        require!(
            (open.cursor.entry_index as usize) < MAX_ENTRIES_PER_COMMIT,
            InvalidEntryCount,
            "the commit already has {MAX_ENTRIES_PER_COMMIT} entries"
        );
        check_target_realm(&entry.event, facts.id, &self.log.realm)?;
        let organization = entry.admission.checkpoint.organization;
        let new_frontier = checkpoint.check_against_frontier(
            self.get_frontier(&organization),
            &facts.bundle,
            entry.admission.time,
        )?;
        let candidate = Candidate {
            event: &entry.event,
            facts,
            cursor: open.cursor,
            timestamp: open.timestamp,
        };
        self.check_candidate(candidate, open, history)?;

        if let Some(frontier) = new_frontier {
            self.map.write(StateKey::Frontier(organization), Some(StateValue::Frontier(frontier)));
        }
        self.apply_action(candidate);
        if open.has_several_entries {
            open.event_ids.insert(facts.id);
        }
        open.cursor.entry_index += 1;
        open.has_final_entry |= entry.event.action.is_final();
        open.has_authority_change |= !entry.event.action.is_content();
        Ok(())
    }

    fn check_candidate(
        &self,
        candidate: Candidate<'_>,
        open: &OpenCommit,
        history: &impl History,
    ) -> Result<(), CheckError> {
        self.check_position(candidate, &open.event_ids, history)?;
        self.check_authorization(candidate)?;
        Ok(self.check_preconditions(candidate, open.has_final_entry)?)
    }

    fn open_commit(&self, timestamp: Timestamp, entry_count: usize) -> OpenCommit {
        OpenCommit {
            cursor: Cursor { commit_number: self.log.get_next_number(), entry_index: 0 },
            timestamp,
            event_ids: HashSet::default(),
            has_several_entries: entry_count > 1,
            has_final_entry: false,
            has_authority_change: false,
        }
    }

    fn finish_built_commit(
        &mut self,
        entries: Vec<VerifiedEntry>,
        handoff: Option<&CommitCertificate>,
        open: &OpenCommit,
    ) -> VerifiedCommit {
        let entry_hashes: Vec<_> = (0..)
            .zip(&entries)
            .map(|(index, entry)| hash_entry(index, &entry.facts.id, &entry.attestation_hash))
            .collect();
        let entries_hash = EntriesSummary::new(handoff, &entry_hashes).compute_hash();
        let map_root = self.map.compute_root();
        let head =
            self.log.compute_next_head(open.timestamp, entries_hash, entries.len(), map_root);
        self.close_commit(head, open.has_authority_change);
        VerifiedCommit {
            header: head.header,
            hash: head.hash,
            certifier: None,
            handoff: handoff.cloned().map(Box::new),
            handoff_certifier: None,
            genesis: None,
            entry_count: entries.len(),
            entries,
            defect: None,
        }
    }

    pub(super) fn close_commit(&mut self, head: Head, has_authority_change: bool) {
        self.map.commit();
        self.log.append_head(head);
        if !has_authority_change {
            return;
        }
        self.last_authority_change = head.header.number;
        if let Some(settings) = self.map.get_settings()
            && settings.tenure as usize == self.tenures.len()
        {
            self.tenures.push((settings.tenure_start, settings.station));
        }
    }
}

fn is_supported(rules_version: u32) -> bool {
    (1..=RULES_VERSION).contains(&rules_version)
}
