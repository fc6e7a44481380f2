//! The signers, realms and circles of the workload.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use foldhash::HashMap;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use realmlog_byzantine::LyingMember;
use realmlog_client::Credential;
use realmlog_protocol::{
    Action, Basis, CircleDescriptor, CircleId, CircleSecret, Genesis, RealmId, RecordKey, Role,
    Scope, encode,
};
use realmlog_testkit::{LocalFederation, retry_until_ok};
use tokio::sync::RwLock;

use super::messages::MessageTable;
use super::{EventDraft, RecordedApi};
use crate::deployment::{CORE_ORGANIZATION_COUNT, LIVENESS_TIMEOUT, RunSize};
use crate::history::{NodeIndex, Record};

pub(super) const CIRCLE_SECRET: CircleSecret = CircleSecret([7; 32]);
const INITIAL_TEMPORARY_PERSON_COUNT: usize = 6;
/// With large posts, more commits and more bytes than one page of history holds.
const INITIAL_POST_COUNT: usize = 36;
const INITIAL_POST_BYTES: usize = 32 << 10;

/// A realm's shape. Organizations are given by index.
#[derive(Clone)]
pub struct RealmPlan {
    pub station: usize,
    /// The share of the traffic.
    weight: u32,
    /// The organizations whose permanent person is a member. The first has the owner, and the first
    /// two are in every circle, so each body survives the loss of one whole organization.
    pub members: Vec<usize>,
    /// Per circle, the organizations whose temporary persons are added and removed.
    pub(super) temporary_members: [&'static [usize]; 3],
}

/// Every organization is a member of this many realms, which come first.
const SHARED_REALM_COUNT: usize = 2;

/// A hot realm, one with an owner outside its station, one that organization 1 never joins, one
/// that organization 2 joins and leaves, and a nearly idle one.
fn list_realm_plans(organization_count: usize) -> [RealmPlan; 5] {
    let mut plans = [
        RealmPlan {
            station: 0,
            weight: 240,
            members: vec![0, 1, 2],
            temporary_members: [&[0, 1, 2], &[0, 1, 2], &[0, 1]],
        },
        RealmPlan {
            station: 1,
            weight: 80,
            members: vec![2, 1, 0],
            temporary_members: [&[0, 1, 2], &[1, 2], &[2]],
        },
        RealmPlan {
            station: 2,
            weight: 50,
            members: vec![2, 0],
            temporary_members: [&[0, 2], &[0, 2], &[2]],
        },
        RealmPlan {
            station: 0,
            weight: 30,
            members: vec![1, 0],
            temporary_members: [&[2], &[2], &[]],
        },
        RealmPlan {
            station: 1,
            weight: 1,
            members: vec![1, 0, 2],
            temporary_members: [&[], &[], &[]],
        },
    ];
    for plan in &mut plans[..SHARED_REALM_COUNT] {
        plan.members.extend(CORE_ORGANIZATION_COUNT..organization_count);
    }
    plans
}

pub struct Realm {
    pub id: RealmId,
    pub plan: RealmPlan,
    /// The root circle, its child and its grandchild.
    pub circles: Vec<CircleId>,
    pub owner: Credential,
    /// The organization that holds commits which a reopening has replaced.
    pub diverged_organization: OnceLock<usize>,
}

impl Realm {
    pub fn is_diverged_at(&self, organization: usize) -> bool {
        self.diverged_organization.get() == Some(&organization)
    }

    /// Returns whether `organization` is a permanent member that must get every commit.
    pub fn is_following(&self, organization: usize) -> bool {
        self.plan.members.contains(&organization) && !self.is_diverged_at(organization)
    }
}

/// A temporary person or an agent. It keeps sending requests after it is revoked.
#[derive(Clone)]
pub(super) struct Signer {
    pub credential: Credential,
    pub is_revoked: bool,
}

/// What the clients of a run share.
pub struct Workload {
    pub api: Arc<RecordedApi>,
    pub size: RunSize,
    /// A mock organization in the realms that all organizations share.
    pub lying_member: Option<Arc<LyingMember>>,
    pub realms: Vec<Realm>,
    /// Per organization, a person who is never revoked or removed.
    pub permanent_persons: Vec<Credential>,
    /// Each random operation holds a read lock, so the write lock suspends the load.
    pub load_gate: RwLock<()>,
    /// The factor on the rate of random operations.
    pub load_multiplier: AtomicU32,
    /// The write lock suspends the random issuing of grants.
    pub grant_gate: RwLock<()>,
    pub(super) administrators: Vec<Credential>,
    pub(super) signers: Mutex<VecDeque<Signer>>,
    /// Per realm, the newest commits that receipts named, oldest first.
    pub(super) recent_commits: Mutex<HashMap<RealmId, VecDeque<Basis>>>,
    /// Per record, the newest version that a receipt named, and whether that write deleted it.
    pub(super) record_versions: Mutex<HashMap<(CircleId, RecordKey), (u64, bool)>>,
    pub(super) messages: Mutex<MessageTable>,
    /// How often a station has lost history.
    pub(super) loss_count: AtomicUsize,
    attempt_count: AtomicUsize,
}

impl Workload {
    /// Enrols the persons and creates the realms.
    pub async fn create(
        api: Arc<RecordedApi>,
        federation: &LocalFederation,
        size: RunSize,
    ) -> Result<Self> {
        let mut workload = Self {
            api: api.clone(),
            size,
            lying_member: None,
            realms: Vec::new(),
            permanent_persons: Vec::new(),
            load_gate: RwLock::default(),
            load_multiplier: AtomicU32::new(1),
            grant_gate: RwLock::default(),
            administrators: Vec::new(),
            signers: Mutex::default(),
            recent_commits: Mutex::default(),
            record_versions: Mutex::default(),
            messages: Mutex::default(),
            loss_count: AtomicUsize::new(0),
            attempt_count: AtomicUsize::new(0),
        };
        for organization in &api.organizations {
            let administrator = organization.connect_administrator().await?.credential();
            let person = workload.require_grant(&administrator).await?;
            workload.permanent_persons.push(person);
            workload.administrators.push(administrator);
        }
        let issuers = workload.administrators[..CORE_ORGANIZATION_COUNT]
            .iter()
            .cycle()
            .take(INITIAL_TEMPORARY_PERSON_COUNT);
        let persons = try_join_all(issuers.map(|issuer| workload.require_grant(issuer))).await?;
        let realms = list_realm_plans(size.organization_count)
            .map(|plan| workload.create_realm(plan, &persons));
        workload.realms = try_join_all(realms).await?;
        persons.into_iter().for_each(|person| workload.add_signer(person));
        if size.has_lying_member {
            workload.lying_member = Some(Arc::new(workload.add_lying_member(federation).await?));
        }
        Ok(workload)
    }

    async fn add_lying_member(&self, federation: &LocalFederation) -> Result<LyingMember> {
        let member = LyingMember::start(federation).await?;
        for realm in &self.realms[..SHARED_REALM_COUNT] {
            let action = Action::MemberAdd { member: member.get_identity(), role: Role::Reader };
            self.require_commit(&realm.owner, self.draft_event(realm, 0, action)).await?;
        }
        Ok(member)
    }

    async fn create_realm(
        &self,
        plan: RealmPlan,
        temporary_persons: &[Credential],
    ) -> Result<Realm> {
        let owner = self.permanent_persons[plan.members[0]].clone();
        let station = self.api.organizations[plan.station].id();
        let genesis =
            Genesis { station, owner: owner.identity(), rules_version: 1, predecessor: None };
        let action = Action::RealmCreate(Box::new(genesis));
        let draft = EventDraft::new(RealmId::ZERO, CircleId::ZERO, Basis::ZERO, action);
        let root_circle = self.create_circle(&owner, draft).await?;
        let mut realm = Realm {
            id: RealmId(root_circle.0),
            plan: plan.clone(),
            circles: vec![root_circle],
            owner,
            diverged_organization: OnceLock::new(),
        };
        for (depth, organizations) in plan.temporary_members.iter().enumerate() {
            if depth > 0 {
                let draft = self.draft_event(&realm, depth - 1, Action::CircleCreate);
                realm.circles.push(self.create_circle(&realm.owner, draft).await?);
            }
            let permanent = if depth == 0 { &plan.members[1..] } else { &plan.members[1..2] };
            let is_member = |person: &&Credential| {
                organizations.contains(&self.api.get_organization_index(person))
            };
            let persons = permanent.iter().map(|index| &self.permanent_persons[*index]);
            let additions =
                persons.chain(temporary_persons.iter().filter(is_member)).map(|person| {
                    let action =
                        Action::MemberAdd { member: person.identity(), role: Role::Writer };
                    self.require_commit(&realm.owner, self.draft_event(&realm, depth, action))
                });
            try_join_all(additions).await?;
        }
        let padding_length = if self.size.has_large_history { INITIAL_POST_BYTES } else { 0 };
        for depth in (0..realm.circles.len()).cycle().take(INITIAL_POST_COUNT) {
            let draft = self.draft_post(&realm, depth, padding_length);
            self.require_commit(&realm.owner, draft).await?;
        }
        let organizations =
            plan.members.iter().map(|index| self.api.organizations[*index].id()).collect();
        let time = self.api.recorder.get_time();
        self.api.recorder.add_record(Record::Realm { realm: realm.id, organizations, time });
        Ok(realm)
    }

    async fn create_circle(&self, owner: &Credential, draft: EventDraft) -> Result<CircleId> {
        let name = "fault check";
        let body = encode(&CircleDescriptor { secret: CIRCLE_SECRET, name: name.to_owned() });
        Ok(CircleId(self.require_commit(owner, draft.with_body(body, name.as_bytes())).await?.0))
    }

    /// Issues an unrestricted grant below `issuer`, or fails after the liveness timeout.
    pub async fn require_grant(&self, issuer: &Credential) -> Result<Credential> {
        self.retry_on_nodes(issuer, |node| self.api.issue_grant(node, issuer, Scope::ANY, None))
            .await
    }

    /// Repeats `attempt` on the nodes of `caller`'s organization until the liveness timeout.
    pub async fn retry_on_nodes<T, F: Future<Output = Result<T>>>(
        &self,
        caller: &Credential,
        attempt: impl Fn(NodeIndex) -> F,
    ) -> Result<T> {
        let nodes = self.api.list_node_indexes(self.api.get_organization_index(caller));
        let select_node = || {
            let offset = self.attempt_count.fetch_add(1, Ordering::Relaxed) % nodes.len();
            let mut candidates = nodes.clone().cycle().skip(offset).take(nodes.len());
            candidates.find(|node| self.api.nodes[*node].is_responsive()).unwrap_or(nodes.start)
        };
        retry_until_ok(LIVENESS_TIMEOUT, || attempt(select_node())).await
    }

    /// Returns a person who is in every circle of `realm`, and whose organization follows it.
    pub fn get_full_reader(&self, realm: &Realm) -> &Credential {
        let members = &realm.plan.members;
        &self.permanent_persons[members[usize::from(realm.is_diverged_at(members[0]))]]
    }

    pub(super) fn choose_realm(&self, rng: &mut StdRng) -> &Realm {
        self.realms
            .choose_weighted(rng, |realm| realm.plan.weight)
            .expect("the weights are positive")
    }

    /// Chooses any signer, whether or not it has the authority for what it will try.
    pub(super) fn choose_signer(&self, rng: &mut StdRng) -> Credential {
        if rng.random_bool(0.4) {
            return self.permanent_persons[rng.random_range(0..self.permanent_persons.len())]
                .clone();
        }
        let signers = self.signers.lock();
        signers[rng.random_range(0..signers.len())].credential.clone()
    }

    /// Chooses any node of `caller`'s organization, whether or not it is running.
    pub(super) fn choose_own_node(&self, caller: &Credential, rng: &mut StdRng) -> NodeIndex {
        rng.random_range(self.api.list_node_indexes(self.api.get_organization_index(caller)))
    }
}
