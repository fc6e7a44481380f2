//! One realm whose signers are mocks, ordered by a mock or by a real station.

use std::sync::Arc;

use anyhow::{Result, bail};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use realmlog_core::SignaturePolicy;
use realmlog_core::testing::{TestOrganization, TestRealm, TestSigner};
use realmlog_crypto::MountainRange;
use realmlog_protocol::{
    Action, Body, CertifiedRun, CircleId, Commit, CommitHeader, CommitRun, Entry, Event, EventId,
    EvidenceObject, Handoff, Hash, Identity, OrganizationId, Outcome, PersonId, RealmId, Role,
    Signable, StateSummary, Transfer,
};

use crate::peer::MockPeer;
use crate::runs::{build_body, skip_commits};
use crate::station_wire::EventItem;

/// A realm with an owner of the mock peer's organization and a writer of a new organization.
#[derive(Clone)]
pub struct Fixture {
    /// Whether a case builds its valid twin.
    pub is_control: bool,
    pub owner_organization: TestOrganization,
    pub owner: TestSigner,
    pub writer_organization: TestOrganization,
    /// The seed of `writer_organization`.
    pub writer_seed: u64,
    pub writer: TestSigner,
    /// The mock station, which is the owner's organization until a transfer.
    pub station: TestOrganization,
    /// The mock station's log. It stays empty if a real station orders the realm.
    pub realm: TestRealm,
    pub headers: Vec<CommitHeader>,
    /// The mock peer that submits entries, and the real station that orders them.
    real_station: Option<(Arc<MockPeer>, OrganizationId)>,
    random_state: u64,
}

impl Fixture {
    /// Commits a genesis that names `station`, and adds the writer and a person of each of `members`.
    pub async fn create(
        peer: &Arc<MockPeer>,
        station: OrganizationId,
        members: &[OrganizationId],
        seed: u64,
    ) -> Result<Self> {
        let (cache, mut rng) = (Arc::default(), StdRng::seed_from_u64(seed));
        let mut owner_organization = TestOrganization::new(peer.seed, &cache);
        let writer_seed = rng.random();
        let mut writer_organization = TestOrganization::new(writer_seed, &cache);
        let owner = owner_organization.add_person();
        let genesis = Event { nonce: rng.random(), ..TestRealm::build_genesis(station, &owner) };
        let mut realm = TestRealm::new(RealmId(genesis.compute_hash()), &owner_organization);
        // An entry with a wrong signature then gets the digest that a careless node would compute.
        realm.policy = SignaturePolicy::Trusted;
        let genesis = owner_organization.admit_event(genesis.sign(&owner.key));
        let mut fixture = Self {
            is_control: false,
            station: owner_organization.clone(),
            owner_organization,
            owner,
            writer: writer_organization.add_person(),
            writer_organization,
            writer_seed,
            realm,
            headers: Vec::new(),
            real_station: (station != peer.id).then(|| (peer.clone(), station)),
            random_state: rng.random(),
        };
        fixture.commit_entry(genesis).await?;
        let root = fixture.get_root_circle();
        fixture.add_member(root, fixture.writer.get_identity(), Role::Writer).await?;
        fixture.add_organizations(members.iter().copied()).await?;
        fixture.commit_posts(rng.random_range(1..4)).await?;
        Ok(fixture)
    }

    pub fn draw_number(&mut self) -> u64 {
        self.random_state = StdRng::seed_from_u64(self.random_state).random();
        self.random_state
    }

    /// Returns `valid` in a control, else `invalid`.
    pub fn select_twin<T>(&self, valid: T, invalid: T) -> T {
        if self.is_control { valid } else { invalid }
    }

    /// Flips one random bit of `bytes`, except in a control.
    pub fn corrupt_bytes(&mut self, bytes: &mut [u8]) {
        let bit_index = self.draw_number() as usize % (bytes.len() * 8);
        bytes[bit_index / 8] ^= self.select_twin(0, 1 << (bit_index % 8));
    }

    pub fn get_root_circle(&self) -> CircleId {
        self.realm.get_root_circle()
    }

    pub fn get_head(&self) -> CommitHeader {
        *self.headers.last().expect("the genesis has committed")
    }

    /// Creates an organization and adds its identity to the fixture's evidence.
    pub fn create_organization(&mut self) -> TestOrganization {
        let organization = TestOrganization::new(self.draw_number(), &self.station.cache);
        self.add_evidence(&organization);
        organization
    }

    pub fn add_evidence(&mut self, organization: &TestOrganization) {
        self.owner_organization.evidence.extend_from_slice(&organization.evidence);
    }

    /// Lists all evidence once.
    pub fn list_evidence(&self) -> Vec<Arc<EvidenceObject>> {
        let mut ids = foldhash::HashSet::default();
        [&self.owner_organization, &self.writer_organization, &self.station]
            .into_iter()
            .flat_map(|organization| &organization.evidence)
            .filter(|object| ids.insert(object.compute_id()))
            .map(|object| Arc::new(object.clone()))
            .collect()
    }

    /// Returns an event of the writer in the root circle, on the head.
    pub fn build_event(&mut self, action: Action) -> Event {
        Event {
            realm: self.realm.id,
            circle: self.get_root_circle(),
            evidence_id: self.writer.evidence_id,
            basis: self.get_head().get_basis(),
            nonce: self.draw_number().to_le_bytes(),
            not_after: None,
            transaction: None,
            action,
            body: Some(build_body().compute_digest()),
        }
    }

    /// Returns an admitted event of the writer, which `edit` changes before it is signed.
    pub fn build_entry(&mut self, action: Action, edit: impl FnOnce(&mut Event)) -> Entry {
        let mut event = self.build_event(action);
        edit(&mut event);
        self.writer_organization.admit_event(event.sign(&self.writer.key))
    }

    pub fn build_post(&mut self) -> Entry {
        self.build_entry(Action::MessagePost, |_| {})
    }

    pub fn build_owner_entry(&mut self, circle: CircleId, action: Action) -> Entry {
        let event =
            Event { circle, evidence_id: self.owner.evidence_id, ..self.build_event(action) };
        self.owner_organization.admit_event(event.sign(&self.owner.key))
    }

    /// Commits the valid `entry` in a commit of its own.
    pub async fn commit_entry(&mut self, entry: Entry) -> Result<EventId> {
        self.commit_entry_with_body(entry, build_body()).await
    }

    /// Commits the valid `entries` together at the mock station.
    pub fn commit_entries(&mut self, entries: Vec<Entry>) -> Result<()> {
        self.realm.commit_entries(entries).into_iter().try_for_each(|verdict| verdict.map(drop))?;
        self.headers.push(self.realm.get_head().header);
        Ok(())
    }

    /// Commits a post of the writer with `body`, instead of the default one.
    pub async fn commit_body(&mut self, circle: CircleId, body: &Body) -> Result<EventId> {
        let entry = self.build_entry(Action::MessagePost, |event| {
            (event.circle, event.body) = (circle, Some(body.compute_digest()))
        });
        self.commit_entry_with_body(entry, body.clone()).await
    }

    async fn commit_entry_with_body(&mut self, entry: Entry, body: Body) -> Result<EventId> {
        let event_id = entry.event.compute_id();
        let Some((peer, station)) = &self.real_station else {
            self.realm.commit_entry(entry)?;
            self.headers.push(self.realm.get_head().header);
            return Ok(event_id);
        };
        peer.serve_evidence(*station, &self.list_evidence());
        let item = EventItem::Admitted(Box::new(entry), Some(body));
        match peer.submit_items(*station, &[item]).await?.remove(0) {
            Outcome::Committed(receipt) => self.headers.push(receipt.header),
            outcome => bail!("the outcome of a valid entry is {outcome:?}"),
        }
        Ok(event_id)
    }

    pub async fn commit_posts(&mut self, commit_count: usize) -> Result<()> {
        for _ in 0..commit_count {
            let post = self.build_post();
            self.commit_entry(post).await?;
        }
        Ok(())
    }

    pub async fn commit_owner_action(
        &mut self,
        circle: CircleId,
        action: Action,
    ) -> Result<EventId> {
        let entry = self.build_owner_entry(circle, action);
        self.commit_entry(entry).await
    }

    pub async fn add_member(
        &mut self,
        circle: CircleId,
        member: Identity,
        role: Role,
    ) -> Result<()> {
        self.commit_owner_action(circle, Action::MemberAdd { member, role }).await.map(drop)
    }

    /// Adds a reader of each of `organizations`, so that its nodes mirror the realm.
    pub async fn add_organizations(
        &mut self,
        organizations: impl Iterator<Item = OrganizationId>,
    ) -> Result<()> {
        for organization in organizations {
            let member = Identity { organization, person: PersonId(self.realm.id.0) };
            self.add_member(self.get_root_circle(), member, Role::Reader).await?;
        }
        Ok(())
    }

    pub async fn create_circle(&mut self, parent: CircleId) -> Result<CircleId> {
        Ok(CircleId(self.commit_owner_action(parent, Action::CircleCreate).await?.0))
    }

    /// Returns a transfer to `station` for tenure 1, whose acceptance `acceptor` signs.
    pub fn build_transfer(&self, station: OrganizationId, acceptor: &TestOrganization) -> Action {
        let acceptance = acceptor.sign_leaf(Transfer::hash_acceptance(self.realm.id, station, 1));
        Action::RealmTransfer(Box::new(Transfer { station, tenure: 1, acceptance }))
    }

    /// Commits a transfer to a new mock organization. The next commit carries the handoff.
    pub async fn transfer_realm(&mut self) -> Result<()> {
        let station = self.create_organization();
        self.commit_owner_action(self.get_root_circle(), self.build_transfer(station.id, &station))
            .await?;
        self.realm.handoff = Some(self.station.sign_leaf(self.get_head().compute_hash()));
        self.station = station;
        Ok(())
    }

    /// Returns the mock station's log from `first_number`, with its certificate.
    pub fn certify_log(&self, first_number: u64) -> CertifiedRun {
        self.station.certify_run(skip_commits(&self.realm.run, first_number as usize))
    }

    /// Commits one post at the mock station and returns that commit.
    pub async fn certify_next_post(&mut self) -> Result<CertifiedRun> {
        self.commit_posts(1).await?;
        Ok(self.certify_log(self.get_head().number))
    }

    /// Certifies a next commit that holds `entries` and that `edit` changes, without appending it.
    ///
    /// Its digest is consistent with its bytes, and treats invalid entries as having no effect.
    pub fn forge_commit(
        &self,
        entries: Vec<Entry>,
        edit: impl FnOnce(&mut Commit),
    ) -> CertifiedRun {
        let (mut realm, previous) = (self.realm.clone(), self.get_head());
        realm.commit_entries(entries.clone());
        let is_first_of_tenure = self.realm.run.commits.last().is_some_and(|commit| {
            commit
                .entries
                .iter()
                .any(|entry| matches!(entry.event.action, Action::RealmTransfer(_)))
        });
        let handoff = Handoff::from_parts(
            realm.handoff.clone().filter(|_| is_first_of_tenure),
            realm.generation,
        );
        let mut commit =
            Commit { timestamp: realm.time, state_digest: Hash::ZERO, handoff, entries };
        edit(&mut commit);
        let (number, previous_hash) = (previous.number + 1, previous.compute_hash());
        let mut history = MountainRange::default();
        self.headers.iter().for_each(|header| history.append(header.compute_hash()));
        let summary = StateSummary {
            realm: realm.id,
            number,
            history_root: history.root(),
            timestamp: commit.timestamp,
            entries_hash: commit.compute_header(realm.id, number, previous_hash).entries_hash,
            map_root: realm.get_head().map_root,
        };
        commit.state_digest = summary.compute_header(previous_hash).state_digest;
        let commits = vec![commit];
        self.station.certify_run(CommitRun {
            realm: realm.id,
            first_number: number,
            previous_hash,
            commits,
        })
    }

    /// Certifies a next commit with a post by a person who is not a member.
    pub fn forge_unauthorized_commit(&mut self) -> CertifiedRun {
        let outsider = self.writer_organization.add_person();
        let event =
            Event { evidence_id: outsider.evidence_id, ..self.build_event(Action::MessagePost) };
        self.forge_commit(
            vec![self.writer_organization.admit_event(event.sign(&outsider.key))],
            |_| {},
        )
    }
}
