//! The steps that applying a certified commit and building a new one share.

use std::sync::Arc;

use foldhash::{HashSet, HashSetExt};
use realmlog_protocol::{
    Action, Cursor, ErrorCode, Event, EventId, Generation, Genesis, OrganizationId, Permission,
    RULES_VERSION, Rejection, Role, StateKey, StateValue, Timestamp,
    limits::MAX_ENTRIES_PER_COMMIT, require,
};

use super::policies::PrecedingPut;
use super::preconditions::check_version;
use super::{Candidate, History, RealmState, reducer::Reducer, write_log::WriteLog};
use crate::{
    CheckError, Head, VerifiedBundle, VerifiedEntry,
    verify::{EventFacts, check_target_realm},
};

/// The commit whose entries are being applied.
pub(super) struct OpenCommit<'a> {
    /// The position of the next entry.
    pub cursor: Cursor,
    pub timestamp: Timestamp,
    pub has_authority_change: bool,
    /// Whether an operation of a transaction has been applied.
    pub has_transaction: bool,
    /// Whether the latest transaction has had only `record.check` operations.
    has_only_checks: bool,
    /// Set if the latest operation of any transaction is a put.
    pub preceding_put: Option<PrecedingPut>,
    pub has_final_entry: bool,
    /// See [`super::BuildJob::protects_claims`].
    pub protects_claims: bool,
    new_ids: &'a mut NewEventIds,
}

impl OpenCommit<'_> {
    /// Takes back the last applied `entries`, which are content or additions of a member.
    pub fn remove_entries(&mut self, entries: &[VerifiedEntry]) {
        self.cursor.entry_index -= entries.len() as u32;
        if let Some(ids) = &mut self.new_ids.0 {
            entries.iter().for_each(|entry| _ = ids.remove(&entry.facts.id));
        }
    }

    /// Returns whether `event` and the operations before it in its transaction are all checks.
    fn has_only_checks_through(&self, event: &Event) -> bool {
        matches!(event.action, Action::RecordCheck { .. })
            && (self.has_only_checks || !event.continues_transaction())
    }
}

/// The applied events that the [`History`] does not hold yet. A sole entry needs no set.
pub(super) struct NewEventIds(Option<HashSet<EventId>>);

impl NewEventIds {
    /// At most `entry_count` entries will be checked.
    pub fn new(entry_count: usize) -> Self {
        Self((entry_count > 1).then(|| HashSet::with_capacity(entry_count)))
    }

    #[inline]
    pub fn contains(&self, id: &EventId) -> bool {
        self.0.as_ref().is_some_and(|ids| ids.contains(id))
    }
}

impl RealmState {
    /// A dry run of rules V1 and V6 to V9 for `event` as the first entry of the next commit.
    ///
    /// No signature is checked, not even a transfer's acceptance. A `record.protect` counts as
    /// following a put of its record.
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
            is_content: event.action.is_content(),
        };
        event.check_structure()?;
        check_target_realm(event, facts.id, &self.log.realm)?;
        let mut new_ids = NewEventIds::new(1);
        let mut open = self.open_commit(timestamp.max(self.log.get_head_timestamp()), &mut new_ids);
        if let Action::RecordProtect { key, .. } = event.action {
            open.preceding_put = Some(self.describe_put(event.circle, key));
        }
        let candidate =
            Candidate { event, facts: &facts, cursor: open.cursor, timestamp: open.timestamp };
        self.check_candidate(candidate, &open, history)
    }

    /// Checks that `entry` is a redaction that only the closing of the realm keeps out of its log.
    pub fn check_closed_redaction(
        &self,
        entry: &VerifiedEntry,
        history: &impl History,
    ) -> Result<(), CheckError> {
        let (event, bundle, checkpoint) =
            (entry.get_event(), entry.get_bundle(), entry.get_checkpoint());
        require!(
            self.is_closed() && matches!(event.action, Action::MessageRedact(_)),
            InvalidRequest,
            "event {} is not a redaction in a closed realm",
            entry.get_event_id()
        );
        let frontier = self.get_frontier(&checkpoint.get_checkpoint().organization);
        checkpoint.check_against_frontier(frontier, bundle, entry.get_entry().admission.time)?;
        match self.check_event(event, bundle, 0, history) {
            Err(CheckError::Invalid(rejection)) if rejection.code == ErrorCode::RealmClosed => {
                Ok(())
            }
            result => result,
        }
    }

    /// Checks the rules that this state can decide for `entry`, which is in a commit some way after its
    /// head. A record write is judged as the first one to its record since the head. With
    /// `has_later_role`, a commit after the head has given the signer the role that it needs.
    pub fn check_later_entry(
        &self,
        entry: &VerifiedEntry,
        has_later_role: bool,
        history: &impl History,
    ) -> Result<(), CheckError> {
        let (event, facts, checkpoint) = (entry.get_event(), &entry.facts, entry.get_checkpoint());
        check_target_realm(event, facts.id, &self.log.realm)?;
        let frontier = self.get_frontier(&checkpoint.get_checkpoint().organization);
        let admission_time = entry.get_entry().admission.time;
        checkpoint.check_against_frontier(frontier, &facts.bundle, admission_time)?;
        let cursor = Cursor { commit_number: self.log.get_next_number(), entry_index: 0 };
        let timestamp = self.log.get_head_timestamp();
        match has_later_role {
            true => {
                self.check_scope(&facts.bundle, &event.circle, event.action.get_permission())?
            }
            false => self.check_authorization(Candidate { event, facts, cursor, timestamp })?,
        }
        if let Action::RecordPut { key, expected, .. }
        | Action::RecordDelete { key, expected, .. } = event.action
        {
            self.check_policies(event.circle, key, &facts.bundle.get_actor())?;
            check_version(self.get_record(event.circle, key), &key, expected)?;
        }
        // A repeated redaction erases nothing more.
        if !matches!(event.action, Action::MessageRedact(_)) {
            let basis_number = event.basis.commit_number;
            require!(
                basis_number >= cursor.commit_number.saturating_sub(1)
                    || !history.contains_event(&facts.id, basis_number)?,
                DuplicateEvent,
                "event {} is already in the log",
                facts.id
            );
        }
        Ok(())
    }

    /// Returns whether the next commit is the first after a transfer.
    pub fn needs_handoff(&self) -> bool {
        self.get_settings()
            .is_some_and(|settings| settings.tenure_start == self.log.get_next_number())
    }

    /// Checks that the next commit may start `generation`.
    pub(super) fn check_succession(&self, generation: Generation) -> Result<(), Rejection> {
        generation.check_succession(self.get_generation(), self.log.get_next_number())
    }

    pub(super) fn start_generation(&mut self, generation: Generation, write_log: &mut WriteLog) {
        let value = Some(StateValue::Generation(generation));
        write_log.write_value(&mut self.map, StateKey::Generation, value);
    }

    /// Returns the station and rules version of the next commit.
    pub(super) fn find_governance(
        &self,
        genesis: Option<&Genesis>,
    ) -> Option<(OrganizationId, u32)> {
        let current =
            self.get_settings().map(|settings| (settings.station, settings.rules_version));
        current.or(genesis.map(|genesis| (genesis.station, genesis.rules_version)))
    }

    /// Checks rules V4 to V9 and applies the entry. A failed entry changes nothing.
    pub(super) fn apply_entry(
        &mut self,
        entry: &VerifiedEntry,
        open: &mut OpenCommit<'_>,
        write_log: &mut WriteLog,
        history: &impl History,
    ) -> Result<(), CheckError> {
        let (VerifiedEntry { facts, checkpoint, .. }, entry) = (entry, entry.get_entry());
        require!(
            (open.cursor.entry_index as usize) < MAX_ENTRIES_PER_COMMIT,
            InvalidEntryCount,
            "the commit already has {MAX_ENTRIES_PER_COMMIT} entries"
        );
        check_target_realm(&entry.event, facts.id, &self.log.realm)?;
        let organization = checkpoint.get_checkpoint().organization;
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
        if entry.event.transaction.is_some() {
            open.preceding_put = match entry.event.action {
                Action::RecordPut { key, .. } => Some(self.describe_put(entry.event.circle, key)),
                _ => None,
            };
        }

        let mut reducer = Reducer { map: &mut self.map, write_log };
        if let Some(frontier) = new_frontier {
            reducer.write_value(
                StateKey::Frontier(organization),
                Some(StateValue::Frontier(frontier)),
            );
        }
        if let Some(link) = &entry.event.transaction {
            reducer.raise_rules_version(entry.event.get_rules_version());
            if let Some(idempotency) = link.idempotency {
                reducer.use_idempotency_key(candidate, idempotency, link.count);
            }
            open.has_only_checks = open.has_only_checks_through(&entry.event);
            open.has_transaction = true;
        }
        reducer.apply_action(candidate);
        if let Some(ids) = &mut open.new_ids.0 {
            ids.insert(facts.id);
        }
        open.cursor.entry_index += 1;
        open.has_final_entry |= entry.event.action.is_final();
        open.has_authority_change |= !entry.event.action.is_content();
        Ok(())
    }

    fn check_candidate(
        &self,
        candidate: Candidate<'_>,
        open: &OpenCommit<'_>,
        history: &impl History,
    ) -> Result<(), CheckError> {
        self.check_position(candidate, open.new_ids, history)?;
        let Some(link) = &candidate.event.transaction else {
            self.check_authorization(candidate)?;
            return Ok(self.check_preconditions(candidate, open)?);
        };
        link.idempotency.iter().try_for_each(|it| self.check_key_unused(candidate, it))?;
        self.check_authorization(candidate)?;
        // A reader must not be able to extend the log.
        if link.is_last() && open.has_only_checks_through(candidate.event) {
            self.check_rights(candidate, Role::Writer, Permission::RecordPut)?;
        }
        self.check_preconditions(candidate, open)?;
        Ok(link.idempotency.map_or(Ok(()), |_| self.check_key_capacity(candidate))?)
    }

    pub(super) fn open_commit<'a>(
        &self,
        timestamp: Timestamp,
        new_ids: &'a mut NewEventIds,
    ) -> OpenCommit<'a> {
        OpenCommit {
            cursor: Cursor { commit_number: self.log.get_next_number(), entry_index: 0 },
            timestamp,
            new_ids,
            has_transaction: false,
            has_only_checks: false,
            preceding_put: None,
            has_final_entry: false,
            protects_claims: false,
            has_authority_change: false,
        }
    }

    /// Updates everything but the map and the mountain range.
    #[inline]
    pub(super) fn advance_head(&mut self, head: Head, has_authority_change: bool) {
        self.log.head = Some(head);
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

pub(super) fn is_supported(rules_version: u32) -> bool {
    (1..=RULES_VERSION).contains(&rules_version)
}
