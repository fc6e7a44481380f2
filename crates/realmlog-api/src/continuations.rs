//! Compares a successor realm with its predecessor, and accepts it.
//!
//! A successor's genesis and `circle.create` events repeat the bodies of the originals, salt
//! included. Equal body digests therefore pair the circles, also at a node that holds neither body.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::Included;
use std::sync::Arc;

use foldhash::HashMap;
use realmlog_client::{
    CircleDifferences, Continuation, ContinuedCircle, CopyStage, Head, KeyReservation,
    MemberDifference, NamedHeadStatus, RealmView, combine_policies,
};
use realmlog_core::{RealmState, RecordMap, RecordTable, VerifiedBundle};
use realmlog_ledger::StoredEntry;
use realmlog_protocol::{
    Action, CircleId, ErrorCode, EventId, Hash, Identity, OrganizationId, Predecessor, RealmId,
    RecordKey, Role, StoredPolicy, WritePolicy, reject, require,
};

use crate::error::{ApiError, Result};
use crate::read_memory::{ReadResult, VIEW_BYTES};
use crate::reader::{Reader, RealmSource};
use crate::views::build_head;
use crate::{ApiState, access};

const MAX_LISTED_MEMBERS: usize = 100;
const MAX_LISTED_RESERVATIONS: usize = 4_096;
/// After this many omitted events, every circle counts as changed.
const MAX_SEARCHED_ENTRIES: usize = 100_000;

/// One state of a realm. It shares the memory of records and policies with the realm.
struct Snapshot {
    head: Head,
    predecessor: Option<Predecessor>,
    /// Parents first.
    visible_circles: Vec<CircleId>,
    circles: HashMap<CircleId, CircleSnapshot>,
    protections: RecordTable<StoredPolicy>,
    reservations: RecordTable<StoredPolicy>,
}

#[derive(Default)]
struct CircleSnapshot {
    parent: Option<CircleId>,
    has_members: bool,
    /// Empty unless the caller's person is a member.
    members: BTreeMap<Identity, Role>,
    /// `None` unless the caller may read the circle.
    records: Option<RecordMap>,
}

impl ReadResult for Snapshot {
    fn estimate_heap_bytes(&self) -> usize {
        let count_bytes = |circle: &CircleSnapshot| circle.members.len() * size_of::<Identity>();
        self.circles.values().map(|circle| VIEW_BYTES + count_bytes(circle)).sum()
    }
}

impl Snapshot {
    fn take(state: &RealmState, bundle: &VerifiedBundle) -> Result<Self> {
        access::check_realm(state, bundle)?;
        let mut circles = HashMap::default();
        for (id, circle) in state.list_circles() {
            let (parent, has_members) = (circle.parent, !circle.members.is_empty());
            let mut snapshot = CircleSnapshot { parent, has_members, ..Default::default() };
            if circle.members.contains_key(&bundle.get_identity()) {
                snapshot.members = circle.members.iter().map(|(id, it)| (*id, it.role)).collect();
                snapshot.records =
                    state.check_read(bundle, id).is_ok().then(|| circle.records.clone());
            }
            circles.insert(*id, snapshot);
        }
        let (protections, reservations) = state.clone_policy_tables();
        Ok(Self {
            head: build_head(state)?,
            predecessor: state.get_settings().and_then(|settings| settings.predecessor),
            visible_circles: access::list_visible_circles(state, bundle),
            circles,
            protections,
            reservations,
        })
    }

    fn get_circle(&self, id: CircleId) -> Result<&CircleSnapshot> {
        Ok(self.circles.get(&id).ok_or_else(|| reject!(Internal, "circle {id} does not exist"))?)
    }

    fn is_readable(&self, id: &CircleId) -> bool {
        self.circles.get(id).is_some_and(|circle| circle.records.is_some())
    }

    fn list_reservations(
        &self,
        circle: CircleId,
    ) -> impl Iterator<Item = (RecordKey, &WritePolicy)> {
        let get_bound = |byte| Included((circle, RecordKey(Hash([byte; 32]))));
        let reservations = self.reservations.range((get_bound(0), get_bound(255)));
        reservations.map(|((_, key), stored)| (*key, &stored.policy))
    }

    fn combine_policies(&self, circle: CircleId, key: RecordKey) -> Option<WritePolicy> {
        combine_policies(
            self.protections.get(&(circle, key)),
            self.reservations.get(&(circle, key)),
        )
    }
}

/// What a predecessor has committed after the named commit.
#[derive(Default)]
struct Changes {
    /// Each circle's last change.
    last_commits: HashMap<CircleId, u64>,
    /// Connects the circles that one transaction has changed, in both directions.
    links: BTreeSet<(CircleId, CircleId)>,
}

impl Changes {
    /// Returns the [`ContinuedCircle::transaction_group`] of each circle of `original` that has one.
    fn group_circles(&self, original: &Snapshot) -> HashMap<CircleId, CircleId> {
        let (mut groups, mut visited) = (HashMap::default(), BTreeSet::new());
        for &first in &original.visible_circles {
            let (mut group, mut index) =
                (Vec::from_iter(visited.insert(first).then_some(first)), 0);
            while let Some(&circle) = group.get(index) {
                let links = self.links.range((circle, CircleId::ZERO)..);
                let linked = links.take_while(|link| link.0 == circle).map(|link| link.1);
                group.extend(linked.filter(|other| visited.insert(*other)));
                index += 1;
            }
            if group.iter().all(|id| original.is_readable(id)) {
                groups.extend(group.into_iter().map(|id| (id, first)));
            }
        }
        groups
    }
}

impl RealmSource<'_> {
    pub fn read_creation(&self, circle: CircleId) -> Result<StoredEntry> {
        let entry = self.ledger.read_event(&self.realm, &EventId(circle.0))?;
        entry.ok_or_else(|| ApiError::from_lost_realm(&self.realm))
    }

    fn read_body_hash(&self, circle: CircleId) -> Result<Option<Hash>> {
        Ok(self.read_creation(circle)?.entry.event.body.map(|digest| digest.hash))
    }

    fn check_named_head(&self, named: Predecessor, head: &Head) -> Result<NamedHeadStatus> {
        let state_digest = match named.commit_number {
            number if number > head.commit_number => return Ok(NamedHeadStatus::Missing),
            number if number == head.commit_number => head.state_digest,
            number => {
                let header = self.ledger.read_commit_header(&self.realm, number)?;
                header.ok_or_else(|| ApiError::from_lost_realm(&self.realm))?.state_digest
            }
        };
        Ok(match state_digest == named.state_digest {
            true => NamedHeadStatus::Verified,
            false => NamedHeadStatus::Conflicting,
        })
    }

    /// Returns the changes in the commits after `number` through `head`, or `None` beyond
    /// [`MAX_SEARCHED_ENTRIES`].
    fn find_last_changes(&self, number: u64, head: &Head) -> Result<Option<Changes>> {
        let (mut changes, mut entry_count) = (Changes::default(), 0);
        let mut previous_operation = None;
        for number in number + 1..=head.commit_number {
            let commit = self.ledger.read_commit_without_bodies(&self.realm, number)?;
            let commit = commit.ok_or_else(|| ApiError::from_lost_realm(&self.realm))?;
            for event in commit.entries.iter().map(|entry| &entry.event) {
                let change = match event.action {
                    Action::MessagePost
                    | Action::MessageEdit(_)
                    | Action::MessageRedact(_)
                    | Action::RecordCheck { .. }
                    | Action::RealmClose
                    | Action::RealmUpgrade { .. }
                    | Action::RealmTransfer(_) => None,
                    Action::CircleCreate => Some((CircleId(event.compute_id().0), number)),
                    _ => Some((event.circle, number)),
                };
                changes.last_commits.extend(change);
                if let Some(((circle, _), link)) = change.zip(event.transaction.as_ref())
                    && let Some((id, other)) = previous_operation.replace((link.id, circle))
                    && id == link.id
                    && other != circle
                {
                    changes.links.extend([(circle, other), (other, circle)]);
                }
            }
            entry_count += commit.entries.len();
            if entry_count > MAX_SEARCHED_ENTRIES {
                return Ok(None);
            }
        }
        Ok(Some(changes))
    }
}

struct Comparison<'a> {
    api: &'a ApiState,
    original: &'a Snapshot,
    successor: &'a Snapshot,
}

impl<'a> Comparison<'a> {
    fn build_continuation(&self, realm: RealmId, named: Predecessor) -> Result<Continuation> {
        let Self { api, original, successor, .. } = *self;
        let (original_source, source) =
            (RealmSource::open_stored(api, named.realm)?, RealmSource::open_stored(api, realm)?);
        let named_head_status = original_source.check_named_head(named, &original.head)?;
        let changes = match named_head_status {
            NamedHeadStatus::Verified => {
                original_source.find_last_changes(named.commit_number, &original.head)?
            }
            _ => None,
        };
        let last_changes = changes.as_ref().map(|changes| &changes.last_commits);
        let groups = changes.as_ref().map(|changes| changes.group_circles(original));
        // In the commits that were not searched, a transaction can have changed any circles.
        let common_group = (original.circles.keys().all(|id| original.is_readable(id)))
            .then(|| named.realm.get_root_circle());
        let mut candidates = HashMap::<_, BTreeMap<_, _>>::default();
        let mut creators = HashMap::default();
        for (id, circle) in &successor.circles {
            let StoredEntry { position, entry, .. } = source.read_creation(*id)?;
            let key = (circle.parent, entry.event.body.map(|digest| digest.hash));
            let creator = api.get_author(&entry.event.evidence_id)?;
            creators.insert(*id, creator.get_identity());
            candidates.entry(key).or_default().insert(position, (*id, creator));
        }
        let stages = source.read_copy_stages(&creators, &successor.head)?;
        // A copy that its members have left after its records stays the copy, so nothing restores them.
        let is_live = |id: &CircleId| {
            stages.contains_key(id) || successor.circles.get(id).is_some_and(|it| it.has_members)
        };
        let root = source.read_creation(realm.get_root_circle())?;
        let owner = api.get_author(&root.entry.event.evidence_id)?;

        let (mut copies, mut circles) = (HashMap::default(), Vec::new());
        let mut reservation_limit = MAX_LISTED_RESERVATIONS;
        for &id in &original.visible_circles {
            let CircleSnapshot { parent, members, records, .. } = original.get_circle(id)?;
            let body_hash = original_source.read_body_hash(id)?;
            let parent_copy = parent.map(|parent| copies.get(&parent).copied());
            let siblings = match parent_copy {
                Some(None) => None,
                _ => candidates.get(&(parent_copy.flatten(), body_hash)),
            };
            // The copy is the first one that a member has created.
            let copy = (siblings.into_iter().flat_map(BTreeMap::values))
                .filter(|it| is_live(&it.0))
                .find(|it| parent.is_none() || members.contains_key(&it.1.get_identity()));
            copies.extend(copy.map(|(copy, _)| (id, *copy)));
            if records.is_none() {
                continue;
            }
            let mut circle = ContinuedCircle {
                original: id,
                is_changed: last_changes.is_none_or(|changes| changes.contains_key(&id)),
                unchanged_since: last_changes.map_or(original.head.commit_number, |it| {
                    it.get(&id).copied().unwrap_or(named.commit_number)
                }),
                transaction_group: match (&groups, named_head_status) {
                    (Some(groups), _) => groups.get(&id).copied(),
                    (None, NamedHeadStatus::Verified) => common_group,
                    (None, _) => Some(id),
                },
                stage: copy.and_then(|(copy, _)| stages.get(copy)).copied().unwrap_or_default(),
                copy: copy.map(|(copy, _)| *copy),
                copier: copy.map(|(_, creator)| creator.clone()),
                salt: original_source.read_creation(id)?.body.get_present().map(|body| body.salt),
                differences: None,
                reservation_changes: Vec::new(),
            };
            self.compare_circle(&mut circle, reservation_limit)?;
            reservation_limit -= circle.reservation_changes.len();
            circles.push(circle);
        }
        let root_members = &original.get_circle(named.realm.get_root_circle())?.members;
        Ok(Continuation {
            head: api.encode_response(&realm, successor.head).0,
            predecessor: named,
            predecessor_head: api.encode_response(&named.realm, original.head).0,
            named_head_status,
            is_owner_valid: root_members.get(&owner.get_identity()) == Some(&Role::Owner),
            owner,
            omitted_commit_count: original.head.commit_number.saturating_sub(named.commit_number),
            circles,
        })
    }

    /// Sets the `differences` and `reservation_changes` of `circle`, if the caller may read its copy.
    fn compare_circle(&self, circle: &mut ContinuedCircle, reservation_limit: usize) -> Result<()> {
        let Some(copy_id) = circle.copy else { return Ok(()) };
        let original_id = circle.original;
        let (original, copy) =
            (self.original.get_circle(original_id)?, self.successor.get_circle(copy_id)?);
        let (Some(records), Some(copied_records)) = (&original.records, &copy.records) else {
            return Ok(());
        };
        let has_other_policy = |key: RecordKey| {
            self.original.combine_policies(original_id, key)
                != self.successor.combine_policies(copy_id, key)
        };
        let mut differences = CircleDifferences {
            record_count: records.len(),
            added_record_count: copied_records.len(),
            changed_members: self.compare_members(original, copy, self.original.head.station)?,
            ..Default::default()
        };
        for (key, record) in records.iter() {
            let copied_body = copied_records.get(key).map(|record| record.body);
            differences.added_record_count -= usize::from(copied_body.is_some());
            differences.changed_record_count += usize::from(copied_body != Some(record.body));
            differences.changed_policy_count += usize::from(has_other_policy(*key));
        }
        let find_policy = |snapshot: &'a Snapshot, circle, key| {
            snapshot.reservations.get(&(circle, key)).map(|stored| &stored.policy)
        };
        // The reservation of a record that is yet to be copied comes with its put.
        let missing = self.original.list_reservations(original_id).filter(|(key, policy)| {
            records.get(key).is_none() && find_policy(self.successor, copy_id, *key) != Some(policy)
        });
        let surplus = self.successor.list_reservations(copy_id).filter(|(key, _)| {
            copied_records.get(key).is_none()
                && (records.get(key).is_some()
                    || find_policy(self.original, original_id, *key).is_none())
        });
        let changes = missing.map(|(key, policy)| (key, Some(policy)));
        for (key, policy) in changes.chain(surplus.map(|(key, _)| (key, None))) {
            differences.changed_policy_count += usize::from(records.get(&key).is_none());
            if copy.members.len() == 1
                && circle.stage == CopyStage::Records
                && copied_records.get(&key).is_none()
                && circle.reservation_changes.len() < reservation_limit
            {
                let change = KeyReservation { hashed_key: key, policy: policy.cloned() };
                circle.reservation_changes.push(change);
            }
        }
        circle.differences = Some(differences);
        Ok(())
    }

    fn compare_members(
        &self,
        original: &CircleSnapshot,
        copy: &CircleSnapshot,
        former_station: OrganizationId,
    ) -> Result<Vec<MemberDifference>> {
        let added_members = copy.members.keys().filter(|id| !original.members.contains_key(id));
        let get_roles =
            |id: &Identity| (*id, original.members.get(id).copied(), copy.members.get(id).copied());
        let changes = added_members.chain(original.members.keys()).map(get_roles).filter(
            |(id, original_role, role)| {
                original_role != role && (role.is_some() || id.organization != former_station)
            },
        );
        let build_difference = |(id, original_role, role)| {
            Ok(MemberDifference { member: self.api.build_person_view(id)?, original_role, role })
        };
        changes.take(MAX_LISTED_MEMBERS).map(build_difference).collect()
    }
}

impl ApiState {
    /// Fails if this node has lost commits of `realm`, whose absence then proves nothing.
    pub(crate) fn check_not_refetching(&self, realm: RealmId) -> Result<()> {
        require!(
            !self.station.list_realms_below_floor().contains(&realm),
            ReplicaBehind,
            "this node is fetching realm {realm} again"
        );
        Ok(())
    }
}

impl Reader {
    /// Returns `None` unless the genesis of `realm` names a realm of the reader's person and repeats
    /// its body.
    pub async fn read_continuation(
        &self,
        api: &Arc<ApiState>,
        realm: RealmId,
        min_commit: Option<u64>,
    ) -> Result<Option<Continuation>> {
        let caller = self.bundle.get_identity();
        let take_snapshot = |source: &RealmSource<'_>| {
            source.read_state(|state| Snapshot::take(state, &self.bundle))
        };
        let successor = self.read_stored_realm(api, realm, min_commit, take_snapshot).await?;
        let Some(named) = successor.predecessor else { return Ok(None) };
        // A read would refuse an outsider only once the predecessor's station has confirmed that.
        if !api.ledgers.has_member(&named.realm, &caller) {
            api.check_not_refetching(named.realm)?;
            return Ok(None);
        }
        let original = self.read_stored_realm(api, named.realm, None, take_snapshot).await?;
        let state = api.clone();
        let compare = move || {
            let read_body_hash = |realm: RealmId| {
                RealmSource::open_stored(&state, realm)?.read_body_hash(realm.get_root_circle())
            };
            if read_body_hash(realm)? != read_body_hash(named.realm)?
                || RealmSource::open_stored(&state, realm)?.find_continued_realm()?.is_none()
            {
                return Ok(None);
            }
            let (original, successor) = (&original, &successor);
            let comparison = Comparison { api: &state, original, successor };
            comparison.build_continuation(realm, named).map(Some)
        };
        api.read_pool.run_blocking(compare).await?
    }

    /// If `view` continues a realm of the reader's person, checks it and ends their writes to that.
    pub async fn accept_successor(
        &self,
        api: &Arc<ApiState>,
        view: &RealmView,
        allow_differences: bool,
    ) -> Result<()> {
        let Some(Predecessor { realm: predecessor, .. }) = view.settings.predecessor else {
            return Ok(());
        };
        let (realm, person) = (view.id, self.bundle.get_identity().person);
        let mut accepted_successor = api.station.find_successor(person, predecessor)?;
        if accepted_successor == Some(realm) {
            return Ok(());
        }
        let Some(continuation) = self.read_continuation(api, realm, None).await? else {
            return Ok(());
        };
        require!(
            continuation.is_owner_valid,
            Forbidden,
            "realm {realm} was created by {}, who is no owner of realm {predecessor} at its commit {}",
            continuation.owner.get_identity(),
            continuation.predecessor_head.commit_number
        );
        continuation.check_token_offset(realm)?;
        if continuation.has_differences() && !allow_differences {
            return Err(reject!(
                Forbidden,
                "realm {realm} omits {} commits of realm {predecessor}, or otherwise differs from it; \
                 review that, and run `realmlog realm accept {realm} --allow-differences`",
                continuation.omitted_commit_count
            )
            .into());
        }
        if let Some(accepted) = accepted_successor
            && !self.has_ended(api, accepted).await?
        {
            accepted_successor = None;
        }
        Ok(api.station.store_successor(person, predecessor, realm, accepted_successor).await?)
    }

    /// Returns whether `realm` is closed, or the reader's person is no longer its member.
    async fn has_ended(&self, api: &Arc<ApiState>, realm: RealmId) -> Result<bool> {
        let is_closed = |source: &RealmSource<'_>| {
            source.read_partial_state(|state| {
                access::check_realm(state, &self.bundle)?;
                Ok(state.is_closed())
            })
        };
        match self.read_stored_realm(api, realm, None, is_closed).await {
            Err(error) if error.0.code == ErrorCode::NotRealmMember => Ok(true),
            result => result,
        }
    }
}
