//! A realm's station and a mirror of it, in memory.

use std::sync::Arc;

use bytes::Bytes;
use realmlog_protocol::{
    Action, Basis, Body, CertifiedRun, CircleDescriptor, CircleId, CircleSecret, CommitRun, Entry,
    Event, EventId, Generation, Genesis, Handoff, Hash, Idempotency, OrganizationId, RealmId,
    Rejection, Signable, SignedEvent, StationSignature, encode, link_transaction,
};

use super::{START_TIME, TestOrganization, TestSigner};
use crate::{
    CheckError, CommitError, EvidenceCache, Head, MemoryHistory, Pending, RealmState, RunError,
    RunJob, SignaturePolicy, Verifier,
};

/// The station's side of one realm.
#[derive(Clone)]
pub struct TestRealm {
    pub id: RealmId,
    pub state: RealmState,
    pub history: MemoryHistory,
    /// The timestamp of the next commit.
    pub time: u64,
    /// The former station's certificate, which the first commit after a transfer needs.
    pub handoff: Option<StationSignature>,
    /// The next commit starts it, unless the log already has it.
    pub generation: Option<Generation>,
    /// `Trusted` builds long histories faster.
    pub policy: SignaturePolicy,
    /// The commits since the last [`Self::take_run`].
    pub run: CommitRun,
    first_station: OrganizationId,
    cache: Arc<EvidenceCache>,
    event_count: u64,
}

impl TestRealm {
    /// Commits the genesis of a realm that `station` governs and `owner` of `owner_organization` owns.
    pub fn create(
        station: &TestOrganization,
        owner: &TestSigner,
        owner_organization: &TestOrganization,
    ) -> Self {
        let genesis = Self::build_genesis(station.id, owner);
        let mut realm = Self::new(RealmId(genesis.compute_hash()), station);
        realm
            .commit_entry(owner_organization.admit_event(genesis.sign(&owner.key)))
            .expect("the genesis is valid");
        realm
    }

    /// Returns the realm `id` before commit 0.
    pub fn new(id: RealmId, station: &TestOrganization) -> Self {
        Self {
            id,
            state: RealmState::new(id),
            history: MemoryHistory::default(),
            time: START_TIME,
            handoff: None,
            generation: None,
            policy: SignaturePolicy::Verify,
            run: CommitRun {
                realm: id,
                first_number: 0,
                previous_hash: Hash::ZERO,
                commits: Vec::new(),
            },
            first_station: station.id,
            cache: station.cache.clone(),
            event_count: 0,
        }
    }

    /// Returns the body of every event that these builders make. It is a valid circle descriptor.
    pub fn build_default_body() -> Body {
        let descriptor =
            CircleDescriptor { secret: CircleSecret([7; 32]), name: "test".to_owned() };
        Body { salt: [0; 16], content: Bytes::from(encode(&descriptor)) }
    }

    /// Returns an unsigned genesis. Change its nonce to get another realm.
    pub fn build_genesis(station: OrganizationId, owner: &TestSigner) -> Event {
        let genesis =
            Genesis { station, owner: owner.get_identity(), rules_version: 1, predecessor: None };
        Event {
            realm: RealmId::ZERO,
            circle: CircleId::ZERO,
            evidence_id: owner.evidence_id,
            basis: Basis::ZERO,
            nonce: [0; 8],
            not_after: None,
            transaction: None,
            action: Action::RealmCreate(Box::new(genesis)),
            body: Some(Self::build_default_body().compute_digest()),
        }
    }

    pub fn get_root_circle(&self) -> CircleId {
        self.id.get_root_circle()
    }

    pub fn get_head(&self) -> &Head {
        self.state.get_head().expect("the genesis has committed")
    }

    /// Returns an unsigned event on the head, with a new nonce and the default body.
    pub fn build_event(&mut self, signer: &TestSigner, circle: CircleId, action: Action) -> Event {
        self.event_count += 1;
        Event {
            realm: self.id,
            circle,
            evidence_id: signer.evidence_id,
            basis: self.get_head().header.get_basis(),
            nonce: self.event_count.to_le_bytes(),
            not_after: None,
            transaction: None,
            action,
            body: Some(Self::build_default_body().compute_digest()),
        }
    }

    /// Returns the signed operations of a transaction on the head, with the default body where one
    /// is allowed.
    pub fn build_transaction(
        &mut self,
        signer: &TestSigner,
        operations: impl IntoIterator<Item = (CircleId, Action)>,
        idempotency: Option<Idempotency>,
    ) -> Vec<SignedEvent> {
        let build_operation = |(circle, action)| {
            let mut event = self.build_event(signer, circle, action);
            event.body.take_if(|_| event.action.needs_transaction());
            event
        };
        let mut events = Vec::from_iter(operations.into_iter().map(build_operation));
        link_transaction(&mut events, idempotency);
        events.into_iter().map(|event| event.sign(&signer.key)).collect()
    }

    /// Builds an event, signs it, has `organization` admit it, and commits it.
    pub fn submit_action(
        &mut self,
        signer: &TestSigner,
        organization: &TestOrganization,
        circle: CircleId,
        action: Action,
    ) -> Result<EventId, Rejection> {
        let event = self.build_event(signer, circle, action).sign(&signer.key);
        self.commit_entry(organization.admit_event(event))
    }

    pub fn commit_entry(&mut self, entry: Entry) -> Result<EventId, Rejection> {
        self.commit_entries(vec![entry]).remove(0)
    }

    /// Commits the valid ones of `entries` together, and returns each one's verdict.
    pub fn commit_entries(&mut self, entries: Vec<Entry>) -> Vec<Result<EventId, Rejection>> {
        let mut verified_entries = Vec::new();
        let mut verdicts = Vec::new();
        for result in Verifier::new(&self.cache, self.policy).verify_entries(entries) {
            match result.map_err(|unverified| unverified.error) {
                Ok(entry) => {
                    verdicts.push(Ok(entry.get_event_id()));
                    verified_entries.push(entry);
                }
                Err(CheckError::Invalid(rejection)) => verdicts.push(Err(rejection)),
                Err(CheckError::Pending(pending)) => panic!("{pending}"),
            }
        }
        let station =
            self.state.get_settings().map_or(self.first_station, |settings| settings.station);
        let handoff = self.get_next_handoff();
        let built = self.state.build_commit(
            &station,
            self.time,
            handoff.as_deref(),
            &mut verified_entries,
            &self.history,
        );
        let built = built.expect("the cache and the history are complete");
        for (verdict, built_verdict) in
            verdicts.iter_mut().filter(|verdict| verdict.is_ok()).zip(built.verdicts)
        {
            if let Err(rejection) = built_verdict {
                *verdict = Err(rejection);
            }
        }
        if let Some(commit) = built.commit {
            self.history.append_commit(&commit);
            self.run.commits.push(commit.to_commit());
        }
        verdicts
    }

    /// Returns the `handoff` field of the next commit.
    pub fn get_next_handoff(&self) -> Option<Box<Handoff>> {
        Handoff::from_parts(
            self.handoff.clone().filter(|_| self.state.needs_handoff()),
            self.generation.filter(|generation| *generation != self.state.get_generation()),
        )
    }

    /// Returns the commits since the last call, certified by `certifier`.
    pub fn take_run(&mut self, certifier: &TestOrganization) -> CertifiedRun {
        let Head { header, hash, .. } = *self.get_head();
        let next_run = CommitRun {
            realm: self.id,
            first_number: header.number + 1,
            previous_hash: hash,
            commits: Vec::new(),
        };
        CertifiedRun {
            run: std::mem::replace(&mut self.run, next_run),
            certificate: certifier.sign_leaf(hash),
        }
    }
}

impl TestOrganization {
    /// Certifies `run` whatever it holds, as a dishonest station would.
    pub fn certify_run(&self, run: CommitRun) -> CertifiedRun {
        let commits = (run.first_number..).zip(&run.commits);
        let last_hash = commits.fold(run.previous_hash, |previous_hash, (number, commit)| {
            commit.compute_header(run.realm, number, previous_hash).compute_hash()
        });
        CertifiedRun { run, certificate: self.sign_leaf(last_hash) }
    }
}

/// A member's side of one realm, which verifies everything.
#[derive(Clone)]
pub struct TestMirror {
    pub state: RealmState,
    pub history: MemoryHistory,
    pub cache: Arc<EvidenceCache>,
}

impl TestMirror {
    pub fn new(realm: RealmId, cache: &Arc<EvidenceCache>) -> Self {
        Self {
            state: RealmState::new(realm),
            history: MemoryHistory::default(),
            cache: cache.clone(),
        }
    }

    /// Verifies `run` and applies its commits up to the first that fails.
    pub fn apply_run(&mut self, run: CertifiedRun) -> Result<(), CommitError> {
        let result =
            Verifier::new(&self.cache, SignaturePolicy::Verify).verify_runs(vec![run]).remove(0);
        let verified = result.map_err(|unverified| match unverified.error {
            RunError::Uncertified(rejection) => CommitError::Uncertified(rejection),
            RunError::MissingEvidence { ids, .. } => Pending::MissingEvidence(ids[0]).into(),
        })?;
        let Self { state, history, .. } = self;
        let outcome = RealmState::apply_run(RunJob {
            state,
            commits: &verified.commits,
            history,
            writes: None,
        });
        verified.commits[..outcome.applied_count]
            .iter()
            .for_each(|commit| history.append_commit(commit));
        outcome.failure.map_or(Ok(()), Err)
    }
}
