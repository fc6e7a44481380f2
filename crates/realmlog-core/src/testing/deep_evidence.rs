//! Valid evidence that only a dishonest organization builds: many conflicting root lineages.

use realmlog_protocol::{
    Domain, EvidenceId, EvidenceObject, KeyEpoch, RootRotation, Signable, SigningKey,
    StationCertificate, hash_root_key, limits::MAX_ROOT_GENERATION,
};

use super::{TestOrganization, TestSigner};

impl TestOrganization {
    /// Returns `length` rotations after the genesis, at least two, and the last root key. They differ
    /// for each `index`, and conflict with the organization's own rotation if it has one.
    fn build_lineage(&self, index: u64, length: u32) -> (Vec<EvidenceObject>, SigningKey) {
        let next_key = SigningKey::from_seed(Domain::RootKey.hash(&(self.seed, index)).0);
        let next_root_key_hash = hash_root_key(&next_key.public_key());
        let mut key = match self.identity.rotations.len() {
            0 => &self.next_root_key,
            1 => &self.root_key,
            _ => panic!("the root key of generation 1 is gone"),
        };
        let (mut predecessor, mut objects) = (EvidenceId(self.id.0), Vec::new());
        for _ in 0..length {
            let rotation =
                RootRotation { predecessor, root_key: key.public_key(), next_root_key_hash };
            let object = objects.push_mut(EvidenceObject::RootRotation(rotation.sign(key)));
            (predecessor, key) = (object.compute_id(), &next_key);
        }
        (objects, next_key)
    }

    /// Grants an agent whose bundle part is certified under a lineage of its own, of the greatest
    /// length. Returns the new objects, which are in neither `evidence` nor `cache`.
    pub fn add_agent_with_own_lineage(
        &mut self,
        issuer: &TestSigner,
    ) -> (TestSigner, Vec<EvidenceObject>) {
        let mut agent = self.add_agent(issuer);
        let Some(EvidenceObject::Grant(mut part)) = self.evidence.pop() else {
            unreachable!("the agent's part is the last object")
        };
        let (mut objects, root_key) =
            self.build_lineage(part.proof.summary.number, MAX_ROOT_GENERATION);
        let certificate = StationCertificate {
            root: objects.last().map_or(EvidenceId::ZERO, EvidenceObject::compute_id),
            key_epoch: KeyEpoch { root_generation: MAX_ROOT_GENERATION, counter: 0 },
            ..self.identity.certificate.content.clone()
        };
        let certificate = EvidenceObject::StationCertificate(certificate.sign(&root_key));
        part.proof.certificate.station_certificate = certificate.compute_id();
        let part = EvidenceObject::Grant(part);
        agent.evidence_id = part.compute_id();
        objects.extend([certificate, part]);
        (agent, objects)
    }

    /// Returns a lineage of nearly the greatest length, and `fork_count` rotations that follow it.
    pub fn build_root_forks(&self, fork_count: u64) -> Vec<EvidenceObject> {
        let (mut objects, key) = self.build_lineage(0, MAX_ROOT_GENERATION - 1);
        let (predecessor, root_key) = (objects[objects.len() - 1].compute_id(), key.public_key());
        objects.extend((0..fork_count).map(|index| {
            let next_root_key_hash = Domain::RootKey.hash(&index);
            let rotation = RootRotation { predecessor, root_key, next_root_key_hash };
            EvidenceObject::RootRotation(rotation.sign(&key))
        }));
        objects
    }
}
