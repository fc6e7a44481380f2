//! A realm of two organizations, and assertions that take an entry through both routes.

use std::sync::Arc;

use realmlog_core::{CommitError, EvidenceCache, testing::*};
use realmlog_protocol::*;

pub struct Fixture {
    pub cache: Arc<EvidenceCache>,
    pub station: TestOrganization,
    pub partner: TestOrganization,
    pub realm: TestRealm,
    pub mirror: TestMirror,
}

pub struct Signers {
    /// The realm's owner, of the station's organization.
    pub owner: TestSigner,
    /// A writer of the partner organization.
    pub writer: TestSigner,
    /// An agent of `writer`.
    pub agent: TestSigner,
}

impl Fixture {
    pub fn create() -> (Self, Signers) {
        let cache = Arc::default();
        let mut station = TestOrganization::new(1, &cache);
        let mut partner = TestOrganization::new(2, &cache);
        let (owner, writer) = (station.add_person(), partner.add_person());
        let agent = partner.add_agent(&writer);
        let realm = TestRealm::create(&station, &owner, &station);
        let mirror = TestMirror::new(realm.id, &cache);
        let mut fixture = Self { cache, station, partner, realm, mirror };
        fixture.commit_action(&owner, build_add(&writer, Role::Writer));
        (fixture, Signers { owner, writer, agent })
    }

    /// Builds an admitted event in the root circle, after `edit` has changed its header.
    pub fn build_entry(
        &mut self,
        signer: &TestSigner,
        action: Action,
        edit: impl FnOnce(&mut Event),
    ) -> Entry {
        let mut event = self.realm.build_event(signer, self.realm.get_root_circle(), action);
        edit(&mut event);
        let is_station = signer.grant.organization == self.station.id;
        let organization = if is_station { &self.station } else { &self.partner };
        organization.admit_event(event.sign(&signer.key))
    }

    /// Builds the admitted operations of a transaction in the root circle.
    pub fn build_transaction(
        &mut self,
        signer: &TestSigner,
        actions: impl IntoIterator<Item = Action>,
        idempotency: Option<Idempotency>,
    ) -> Vec<Entry> {
        let circle = self.realm.get_root_circle();
        let operations = actions.into_iter().map(|action| (circle, action));
        let events = self.realm.build_transaction(signer, operations, idempotency);
        let is_station = signer.grant.organization == self.station.id;
        if is_station { &self.station } else { &self.partner }.admit_events(events)
    }

    pub fn build_post(&mut self, signer: &TestSigner) -> Entry {
        self.build_entry(signer, Action::MessagePost, |_| {})
    }

    /// Asserts that the station commits `entry` and that the mirror reaches the same head.
    #[track_caller]
    pub fn commit_entry(&mut self, entry: Entry) -> EventId {
        let event_id = self.realm.commit_entry(entry).unwrap();
        self.synchronize_mirror();
        event_id
    }

    #[track_caller]
    pub fn synchronize_mirror(&mut self) {
        self.mirror.apply_run(self.realm.take_run(&self.station)).unwrap();
        assert_eq!(self.mirror.state.get_head(), self.realm.state.get_head());
    }

    #[track_caller]
    pub fn commit_action(&mut self, signer: &TestSigner, action: Action) -> EventId {
        self.commit_in_circle(signer, self.realm.get_root_circle(), action)
    }

    #[track_caller]
    pub fn commit_in_circle(
        &mut self,
        signer: &TestSigner,
        circle: CircleId,
        action: Action,
    ) -> EventId {
        let entry = self.build_entry(signer, action, |event| event.circle = circle);
        self.commit_entry(entry)
    }

    #[track_caller]
    pub fn create_circle(&mut self, signer: &TestSigner, parent: CircleId) -> CircleId {
        CircleId(self.commit_in_circle(signer, parent, Action::CircleCreate).0)
    }

    /// Asserts that the station refuses `entry`, and that a mirror convicts a station that does not.
    #[track_caller]
    pub fn assert_refused(&mut self, entry: Entry, expected: ErrorCode) {
        let snapshot = encode(&self.realm.state);
        let verdict = self.realm.commit_entry(entry.clone());
        assert_eq!(verdict.map_err(|rejection| rejection.code), Err(expected));

        let run = self.build_unchecked_run(vec![entry]);
        match self.mirror.apply_run(self.station.certify_run(run)) {
            Err(CommitError::Invalid { entry_index: Some(0), rejection }) => {
                assert_eq!(rejection.code, expected)
            }
            other => panic!("the mirror answered {other:?}, expected {expected}"),
        }
        assert!(encode(&self.realm.state) == snapshot && encode(&self.mirror.state) == snapshot);
    }

    #[track_caller]
    pub fn assert_action_refused(
        &mut self,
        signer: &TestSigner,
        action: Action,
        expected: ErrorCode,
    ) {
        self.assert_refused_in_circle(signer, self.realm.get_root_circle(), action, expected);
    }

    #[track_caller]
    pub fn assert_refused_in_circle(
        &mut self,
        signer: &TestSigner,
        circle: CircleId,
        action: Action,
        expected: ErrorCode,
    ) {
        let entry = self.build_entry(signer, action, |event| event.circle = circle);
        self.assert_refused(entry, expected);
    }

    /// Offers `entries` to the station, has the mirror follow, and returns the code of each refusal.
    pub fn offer_entries(&mut self, entries: Vec<Entry>) -> Vec<Option<ErrorCode>> {
        let verdicts = self.realm.commit_entries(entries);
        if verdicts.iter().any(Result::is_ok) {
            self.synchronize_mirror();
        }
        assert!(encode(&self.realm.state) == encode(&self.mirror.state));
        verdicts.into_iter().map(|verdict| verdict.err().map(|rejection| rejection.code)).collect()
    }

    pub fn offer_transaction<const N: usize>(
        &mut self,
        signer: &TestSigner,
        actions: [Action; N],
        idempotency: Option<Idempotency>,
    ) -> Vec<Option<ErrorCode>> {
        let entries = self.build_transaction(signer, actions, idempotency);
        self.offer_entries(entries)
    }

    #[track_caller]
    pub fn commit_transaction<const N: usize>(
        &mut self,
        signer: &TestSigner,
        actions: [Action; N],
    ) {
        assert_eq!(self.offer_transaction(signer, actions, None), [None; N]);
    }

    /// Asserts that the station refuses the last of `actions`, and that a mirror convicts one that does not.
    #[track_caller]
    pub fn assert_last_refused<const N: usize>(
        &mut self,
        signer: &TestSigner,
        actions: [Action; N],
        expected: ErrorCode,
    ) {
        let entries = self.build_transaction(signer, actions, None);
        assert_eq!(self.offer_entries(entries.clone())[N - 1], Some(expected));
        match self.mirror.apply_run(self.station.certify_run(self.build_unchecked_run(entries))) {
            Err(CommitError::Invalid { entry_index, rejection }) => {
                assert_eq!((entry_index, rejection.code), (Some(N as u32 - 1), expected))
            }
            other => panic!("the mirror answered {other:?}, expected {expected}"),
        }
    }

    /// Returns the next commit with `entries` and a zero state digest.
    pub fn build_unchecked_run(&self, entries: Vec<Entry>) -> CommitRun {
        let commit =
            Commit { timestamp: self.realm.time, state_digest: Hash::ZERO, handoff: None, entries };
        CommitRun { commits: vec![commit], ..self.realm.run.clone() }
    }

    pub fn build_transfer(&self, new_station: &TestOrganization, tenure: u32) -> Action {
        let acceptance =
            new_station.sign_leaf(Transfer::hash_acceptance(self.realm.id, new_station.id, tenure));
        Action::RealmTransfer(Box::new(Transfer { station: new_station.id, tenure, acceptance }))
    }
}

pub fn build_add(member: &TestSigner, role: Role) -> Action {
    Action::MemberAdd { member: member.get_identity(), role }
}

pub fn build_set_role(member: &TestSigner, role: Role) -> Action {
    Action::MemberSetRole { member: member.get_identity(), role }
}

pub fn build_remove(member: &TestSigner) -> Action {
    Action::MemberRemove { member: member.get_identity() }
}

pub const RECORD_KEY: RecordKey = RecordKey(Hash([9; 32]));

pub fn build_put(expected: ExpectedVersion, hold_until: Option<Timestamp>) -> Action {
    Action::RecordPut { key: RECORD_KEY, expected, hold_until, override_hold: false }
}

pub fn build_check(expected: ExpectedVersion) -> Action {
    Action::RecordCheck { key: RECORD_KEY, expected }
}

pub fn build_protect(policy: WritePolicy) -> Action {
    Action::RecordProtect { key: RECORD_KEY, policy }
}

pub fn build_reserve(policy: Option<WritePolicy>) -> Action {
    Action::RecordReserve { key: RECORD_KEY, policy }
}

pub fn build_policy(writers: &[PolicyWriter]) -> WritePolicy {
    WritePolicy { writers: Selection::Only(writers.to_vec()), ..WritePolicy::default() }
}

fn build_attempt(attempt: u32) -> TaskAttempt {
    TaskAttempt { key: RECORD_KEY, expected: ExpectedVersion::Any, attempt }
}

pub fn build_claim(attempt: u32, hold_until: Timestamp, is_last_attempt: bool) -> Action {
    Action::TaskClaim { task: build_attempt(attempt), hold_until, is_last_attempt }
}

pub fn build_extend(attempt: u32, hold_until: Timestamp) -> Action {
    Action::TaskExtend { task: build_attempt(attempt), hold_until }
}

pub fn build_release(attempt: u32, available_at: Timestamp) -> Action {
    Action::TaskRelease { task: build_attempt(attempt), available_at }
}

pub fn build_idempotency(key: u8, fingerprint: u8) -> Option<Idempotency> {
    Some(Idempotency { key: Hash([key; 32]), fingerprint: Hash([fingerprint; 32]) })
}

pub fn build_delete(override_hold: bool) -> Action {
    Action::RecordDelete { key: RECORD_KEY, expected: ExpectedVersion::Any, override_hold }
}

#[track_caller]
pub fn assert_code<T: std::fmt::Debug>(result: Result<T, Rejection>, expected: ErrorCode) {
    assert_eq!(result.unwrap_err().code, expected);
}
