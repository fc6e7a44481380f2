//! Generates single-event commits with uneven realms, signers and basis ages.
//!
//! Storage never checks a signature, so signatures are random bytes of the real size, and
//! admissions and certificates have the Merkle paths of real batches.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use realmlog_core::testing::{START_TIME, TestOrganization, TestRealm, TestSigner};
use realmlog_core::{EvidenceCache, SignaturePolicy, VerifiedEntry, Verifier};
use realmlog_crypto::MerkleTree;
use realmlog_protocol::*;

use crate::Arguments;

const ORGANIZATION_COUNT: usize = 20;
const SIGNER_COUNT: usize = 8000;
/// The oldest basis, in commits of all realms together.
const MAX_BASIS_AGE: usize = 100_000;

struct RealmModel {
    id: RealmId,
    member_count: usize,
    /// Newest first, each with the workload's event count at its commit.
    bases: VecDeque<(usize, Basis)>,
    last_post: Option<(usize, EventId)>,
}

pub struct Workload {
    pub cache: Arc<EvidenceCache>,
    pub organizations: Vec<TestOrganization>,
    pub random: StdRng,
    signers: Vec<TestSigner>,
    checkpoints: Vec<AuthorityCheckpoint>,
    realms: Vec<RealmModel>,
    unused_admissions: Vec<BatchSignature>,
    content: Bytes,
    event_count: usize,
    arguments: Arguments,
}

impl Workload {
    pub fn new(arguments: &Arguments) -> Self {
        let cache = Arc::default();
        let mut organizations: Vec<_> = (0..ORGANIZATION_COUNT as u64)
            .map(|seed| TestOrganization::new(seed, &cache))
            .collect();
        let signers: Vec<_> = (0..SIGNER_COUNT)
            .map(|index| organizations[index % ORGANIZATION_COUNT].add_person())
            .collect();
        let sample =
            TestRealm::build_genesis(organizations[0].id, &signers[0]).sign(&signers[0].key);
        let admissions =
            organizations.iter().map(|organization| organization.admit_event(sample.clone()));
        Self {
            checkpoints: admissions.map(|entry| entry.admission.checkpoint).collect(),
            cache,
            organizations,
            random: StdRng::seed_from_u64(1),
            signers,
            realms: Vec::new(),
            unused_admissions: Vec::new(),
            content: vec![b'x'; arguments.body_bytes].into(),
            event_count: 0,
            arguments: arguments.clone(),
        }
    }

    /// Commit time advances at 10,000 events per second.
    pub fn get_time(&self) -> Timestamp {
        START_TIME + self.event_count as u64 / 10
    }

    /// Returns the index of a realm and its next entry. The first entries create the realms.
    pub fn generate_entry(&mut self) -> (usize, VerifiedEntry, Body) {
        self.event_count += 1;
        let is_genesis = self.realms.len() < self.arguments.realms;
        let realm_index =
            if is_genesis { self.realms.len() } else { self.draw_zipf(self.realms.len()) };
        let owner = &self.signers[realm_index % SIGNER_COUNT];
        let mut event = TestRealm::build_genesis(self.organizations[0].id, owner);
        let body = Body { salt: self.random.random(), content: self.content.clone() };
        (event.nonce, event.body) = (self.random.random(), Some(body.compute_digest()));
        if is_genesis {
            let id = RealmId(event.compute_hash());
            self.realms.push(RealmModel {
                id,
                member_count: 1,
                bases: VecDeque::new(),
                last_post: None,
            });
        } else {
            self.choose_action(realm_index, &mut event);
        }

        if self.unused_admissions.is_empty() {
            self.unused_admissions = self.generate_batch(self.arguments.admission_batch_size);
        }
        let organization = self.cache.get_bundle(&event.evidence_id).unwrap().get_organization();
        let admission = Admission {
            checkpoint: *self
                .checkpoints
                .iter()
                .find(|at| at.organization == organization)
                .unwrap(),
            time: self.get_time(),
            batch: self.unused_admissions.pop().unwrap(),
        };
        let event = Signed { content: event, signature: Signature(self.random.random()) };
        let verifier = Verifier::new(&self.cache, SignaturePolicy::Trusted);
        (
            realm_index,
            verifier.verify_entries(vec![Entry { event, admission }]).remove(0).unwrap(),
            body,
        )
    }

    pub fn record_commit(&mut self, realm_index: usize, header: &CommitHeader, action: &Action) {
        let bases = &mut self.realms[realm_index].bases;
        if !action.is_content() {
            bases.clear();
        }
        while bases.back().is_some_and(|(count, _)| count + MAX_BASIS_AGE < self.event_count) {
            bases.pop_back();
        }
        bases.push_front((self.event_count, header.get_basis()));
    }

    pub fn generate_batch(&mut self, leaf_count: usize) -> Vec<BatchSignature> {
        let leaves: Vec<_> = (0..leaf_count).map(|_| Hash(self.random.random())).collect();
        let (tree, signature) = (MerkleTree::build(&leaves), Signature(self.random.random()));
        (0..leaf_count)
            .map(|index| BatchSignature { signature, path: tree.build_path(index) })
            .collect()
    }

    fn choose_action(&mut self, realm_index: usize, event: &mut Event) {
        let mut member_index = self.draw_zipf(self.realms[realm_index].member_count);
        let basis_index = self.draw_zipf(self.realms[realm_index].bases.len());
        let key = RecordKey(Domain::RecordKey.hash(&self.draw_zipf(1000)));
        let get_signer =
            |member_index: usize| &self.signers[(realm_index + member_index) % SIGNER_COUNT];
        let realm = &mut self.realms[realm_index];
        let member_limit = (SIGNER_COUNT / (realm_index + 1)).max(4);
        event.action = match (self.random.random_range(0..100), realm.last_post) {
            _ if realm.member_count < member_limit => {
                let member = get_signer(realm.member_count).get_identity();
                (member_index, realm.member_count) = (0, realm.member_count + 1);
                Action::MemberAdd { member, role: Role::Writer }
            }
            (percentile @ 0..5, Some((author_index, post))) => {
                member_index = author_index;
                let message =
                    MessageReference { author: get_signer(author_index).get_identity(), post };
                if percentile == 0 {
                    Action::MessageRedact(message)
                } else {
                    Action::MessageEdit(message)
                }
            }
            (5..30, _) => Action::RecordPut {
                key,
                expected: ExpectedVersion::Any,
                hold_until: None,
                override_hold: false,
            },
            _ => Action::MessagePost,
        };
        (event.realm, event.circle) = (realm.id, realm.id.get_root_circle());
        (event.evidence_id, event.basis) =
            (get_signer(member_index).evidence_id, realm.bases[basis_index].1);
        if event.action == Action::MessagePost {
            realm.last_post = Some((member_index, event.compute_id()));
        }
    }

    /// Draws an index below `count`, with a probability roughly inverse to its rank.
    fn draw_zipf(&mut self, count: usize) -> usize {
        (((count + 1) as f64).powf(self.random.random()) as usize - 1).min(count - 1)
    }
}
