//! A node that mirrors a realm built in memory.

use std::sync::Arc;

use realmlog_audit::AuditSource;
use realmlog_core::testing::{TestOrganization, TestRealm, TestSigner};
use realmlog_core::{SignaturePolicy, Verifier};
use realmlog_ledger::{Ledger, LedgerKind, Ledgers};
use realmlog_protocol::{Action, EventId, Generation, Hash, OrganizationId, Signable, Transfer};
use tempfile::TempDir;

pub struct Fixture {
    pub first_station: TestOrganization,
    pub second_station: TestOrganization,
    pub owner: TestSigner,
    pub agent: TestSigner,
    pub realm: TestRealm,
    ledgers: Ledgers,
    _directory: TempDir,
}

impl Fixture {
    /// Creates a realm whose station rotated its key after `revocation_count` revocations.
    pub fn new(revocation_count: usize) -> Self {
        let cache = Arc::default();
        let mut first_station = TestOrganization::new(1, &cache);
        let owner = first_station.add_person();
        for _ in 0..revocation_count {
            let revoked = first_station.add_agent(&owner);
            first_station.revoke_grant(None, revoked.grant_id).unwrap();
        }
        first_station.rotate_station_key();
        let directory = tempfile::tempdir().unwrap();
        let open_ledger = |name, kind| {
            let path = directory.path().join(name);
            Ledger::open(&path, kind, Arc::clone(&cache), Default::default(), Default::default())
                .unwrap()
        };
        Self {
            agent: first_station.add_agent(&owner),
            realm: TestRealm::create(&first_station, &owner, &first_station),
            second_station: TestOrganization::new(2, &cache),
            ledgers: Ledgers {
                governed: open_ledger("governed", LedgerKind::Governed),
                mirror: open_ledger("mirror", LedgerKind::Mirror),
            },
            first_station,
            owner,
            _directory: directory,
        }
    }

    /// Commits `post_count` posts of the agent together, a minute after the previous commit.
    pub fn commit_posts(&mut self, post_count: usize) -> Vec<EventId> {
        let (circle, agent) = (self.realm.get_root_circle(), &self.agent);
        let sign_post =
            |_| self.realm.build_event(agent, circle, Action::MessagePost).sign(&agent.key);
        let entries = self.first_station.admit_events((0..post_count).map(sign_post).collect());
        self.realm.time += 60_000;
        self.realm.commit_entries(entries).into_iter().map(Result::unwrap).collect()
    }

    pub fn transfer_realm(&mut self) {
        let (station, tenure) = (self.second_station.id, 1);
        let acceptance = self.second_station.sign_leaf(Transfer::hash_acceptance(
            self.realm.id,
            station,
            tenure,
        ));
        let action = Action::RealmTransfer(Box::new(Transfer { station, tenure, acceptance }));
        self.realm
            .submit_action(&self.owner, &self.first_station, self.realm.get_root_circle(), action)
            .unwrap();
        self.realm.handoff = Some(self.first_station.sign_leaf(self.realm.get_head().hash));
    }

    /// Gives the next commit a succession, unless the log has the generation of this `index`.
    pub fn start_generation(&mut self, index: u8) {
        let generation = Generation::default().create_successor(1, Hash([index; 32]));
        self.realm.generation = Some(generation);
    }

    /// Applies the new commits to the mirror as one certified run.
    pub fn mirror_commits(&mut self) {
        let stations = [&self.first_station, &self.second_station];
        let run = self.realm.take_run(stations[usize::from(self.realm.handoff.is_some())]);
        let entries = run.run.commits.iter().flat_map(|commit| &commit.entries);
        let bodies = entries.map(|_| Some(TestRealm::build_default_body())).collect();
        let verifier = Verifier::new(&self.first_station.cache, SignaturePolicy::Verify);
        let run = verifier.verify_runs(vec![run]).remove(0).unwrap();
        let mut batch = self.ledgers.mirror.begin_batch();
        stations.iter().for_each(|station| batch.put_evidence(&station.evidence).unwrap());
        let outcome =
            batch.apply_commits(&self.realm.id, run.commits, bodies, Some(run.certificate));
        assert_eq!(outcome.unwrap().failure, None);
        batch.finish().unwrap();
    }

    pub fn get_source(&self) -> AuditSource<'_> {
        AuditSource {
            ledgers: &self.ledgers,
            realm: self.realm.id,
            organization: OrganizationId::ZERO,
            certify: &|_| None,
        }
    }
}
