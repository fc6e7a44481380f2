//! The control realm's Merkle map of live grants, with indexes by parent, person, agent and expiry.

use std::{collections::BTreeSet, io};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use realmlog_crypto::{Hash, MapProof, MerkleMap};
use realmlog_protocol::{
    EvidenceId, Grant, GrantId, GrantKind, PersonId, REVOCATION_PREFIX_BYTES, Signed, StateKey,
    StateValue, Timestamp,
};

/// A committed grant that neither it nor an ancestor's revocation has ended.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LiveGrant {
    pub grant: Signed<Grant>,
    pub commit_number: u64,
    /// The earliest expiry from the person downward.
    pub effective_expires_at: Option<Timestamp>,
    /// The genesis or rotation whose key signed the grant, if the root issued it.
    pub issuing_root: Option<EvidenceId>,
}

impl LiveGrant {
    pub fn is_expired_at(&self, time: Timestamp) -> bool {
        self.effective_expires_at.is_some_and(|expires_at| time >= expires_at)
    }

    /// Returns the grant whose end also ends this one.
    fn get_revocable_parent(&self) -> Option<GrantId> {
        self.grant.parent.filter(|_| self.grant.kind == GrantKind::Agent)
    }

    fn get_subject_person(&self) -> Option<PersonId> {
        (self.grant.kind == GrantKind::Person).then_some(self.grant.person)
    }

    fn get_agent_revocation_id(&self) -> Option<GrantId> {
        (self.grant.kind == GrantKind::Agent).then(|| self.grant.agent.to_revocation_id())
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct LiveGrants {
    grants: HashMap<GrantId, Box<LiveGrant>>,
    merkle_map: MerkleMap,
    /// (parent, agent) pairs.
    agents_by_parent: BTreeSet<(GrantId, GrantId)>,
    /// (the agent's revocation id, grant) pairs.
    grants_by_agent: BTreeSet<(GrantId, GrantId)>,
    /// (person, grant of their own key) pairs.
    grants_by_person: BTreeSet<(PersonId, GrantId)>,
    grants_by_expiry: BTreeSet<(Timestamp, GrantId)>,
}

impl LiveGrants {
    pub fn get_grant(&self, id: &GrantId) -> Option<&LiveGrant> {
        self.grants.get(id).map(Box::as_ref)
    }

    pub fn list_grants(&self) -> impl Iterator<Item = (&GrantId, &LiveGrant)> {
        self.grants.iter().map(|(id, live)| (id, live.as_ref()))
    }

    /// Returns the grants of the agent with `revocation_id`, in order of id.
    pub fn list_agent_grants(&self, revocation_id: GrantId) -> Vec<GrantId> {
        let pairs = self.grants_by_agent.range((revocation_id, GrantId::ZERO)..);
        pairs.take_while(|(agent, _)| *agent == revocation_id).map(|(_, id)| *id).collect()
    }

    /// Returns the grants of the own keys of `person`, in order of id.
    pub fn list_person_grants(&self, person: PersonId) -> Vec<GrantId> {
        let pairs = self.grants_by_person.range((person, GrantId::ZERO)..);
        pairs.take_while(|(other, _)| *other == person).map(|(_, id)| *id).collect()
    }

    /// Returns the person who has `id` among their revocation ids, if they have a grant.
    pub fn find_person_by_revocation_id(&self, GrantId(mut id): GrantId) -> Option<PersonId> {
        id.0[REVOCATION_PREFIX_BYTES..].fill(0);
        let (person, _) = self.grants_by_person.range((PersonId(id), GrantId::ZERO)..).next()?;
        person.0.0.starts_with(&id.0[..REVOCATION_PREFIX_BYTES]).then_some(*person)
    }

    pub fn compute_root(&mut self) -> Hash {
        self.merkle_map.compute_root()
    }

    pub fn build_proof(&mut self, id: &GrantId) -> MapProof {
        self.merkle_map.prove(&StateKey::LiveGrant(*id).compute_hash())
    }

    pub fn insert_grant(&mut self, id: GrantId, live: LiveGrant) {
        self.merkle_map
            .insert(StateKey::LiveGrant(id).compute_hash(), StateValue::LiveGrant.compute_hash());
        self.agents_by_parent.extend(live.get_revocable_parent().map(|parent| (parent, id)));
        self.grants_by_agent.extend(live.get_agent_revocation_id().map(|agent| (agent, id)));
        self.grants_by_person.extend(live.get_subject_person().map(|person| (person, id)));
        self.grants_by_expiry.extend(live.effective_expires_at.map(|expires_at| (expires_at, id)));
        self.grants.insert(id, Box::new(live));
    }

    /// Removes a grant and its agents, and appends their ids to `removed_ids`.
    pub fn remove_grant(&mut self, id: GrantId, removed_ids: &mut Vec<GrantId>) {
        let Some(live) = self.grants.remove(&id) else { return };
        removed_ids.push(id);
        self.merkle_map.remove(&StateKey::LiveGrant(id).compute_hash());
        if let Some(parent) = live.get_revocable_parent() {
            self.agents_by_parent.remove(&(parent, id));
        }
        if let Some(agent) = live.get_agent_revocation_id() {
            self.grants_by_agent.remove(&(agent, id));
        }
        if let Some(person) = live.get_subject_person() {
            self.grants_by_person.remove(&(person, id));
        }
        if let Some(expires_at) = live.effective_expires_at {
            self.grants_by_expiry.remove(&(expires_at, id));
        }
        while let Some(&(parent, agent)) = self.agents_by_parent.range((id, GrantId::ZERO)..).next()
            && parent == id
        {
            self.remove_grant(agent, removed_ids);
        }
    }

    pub fn remove_expired_grants(&mut self, time: Timestamp, removed_ids: &mut Vec<GrantId>) {
        while let Some(&(expires_at, id)) = self.grants_by_expiry.first()
            && expires_at <= time
        {
            self.remove_grant(id, removed_ids);
        }
    }
}

impl BorshSerialize for LiveGrants {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.grants.serialize(writer)
    }
}

impl BorshDeserialize for LiveGrants {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut live_grants = Self::default();
        for (id, live) in HashMap::<GrantId, Box<LiveGrant>>::deserialize_reader(reader)? {
            live_grants.insert_grant(id, *live);
        }
        Ok(live_grants)
    }
}
