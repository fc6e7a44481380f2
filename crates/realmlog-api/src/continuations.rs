//! Compares a successor realm with its predecessor, and accepts it.
//!
//! A successor's genesis and `circle.create` events repeat the bodies of the originals, salt
//! included. Equal body digests therefore pair the circles, also at a node that holds neither body.

use std::collections::BTreeMap;
use std::ops::Bound::Included;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use realmlog_client::{
    CircleDifferences, Continuation, ContinuedCircle, Head, KeyReservation, MemberDifference,
    NamedHeadStatus, RealmView, combine_policies,
};
use realmlog_core::{RealmState, RecordMap, RecordTable, VerifiedBundle};
use realmlog_ledger::StoredEntry;
use realmlog_protocol::{
    Action, CircleId, EventId, Hash, Identity, OrganizationId, Predecessor, RealmId, RecordKey,
    Role, StoredPolicy, WritePolicy, reject, require,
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
    /// The circles that have a member.
    circles: HashMap<CircleId, CircleSnapshot>,
    protections: RecordTable<StoredPolicy>,
    reservations: RecordTable<StoredPolicy>,
}

#[derive(Default)]
struct CircleSnapshot {
    parent: Option<CircleId>,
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
        for (id, circle) in state.list_circles().filter(|(_, circle)| !circle.members.is_empty()) {
            let mut snapshot = CircleSnapshot { parent: circle.parent, ..Default::default() };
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
        Ok(self.circles.get(&id).ok_or_else(|| reject!(Internal, "circle {id} has no member"))?)
    }

    fn combine_policies(&self, circle: CircleId, key: RecordKey) -> Option<WritePolicy> {
        combine_policies(
            self.protections.get(&(circle, key)),
            self.reservations.get(&(circle, key)),
        )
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

    /// Lists the circles whose state the commits after `number` through `head` change. Returns `None`
    /// beyond [`MAX_SEARCHED_ENTRIES`].
    fn list_changed_circles(&self, number: u64, head: &Head) -> Result<Option<HashSet<CircleId>>> {
        let (mut circles, mut entry_count) = (HashSet::default(), 0);
        for number in number + 1..=head.commit_number {
            let commit = self.ledger.read_commit_without_bodies(&self.realm, number)?;
            let commit = commit.ok_or_else(|| ApiError::from_lost_realm(&self.realm))?;
            for event in commit.entries.iter().map(|entry| &entry.event) {
                circles.extend(match event.action {
                    Action::MessagePost
                    | Action::MessageEdit(_)
                    | Action::MessageRedact(_)
                    | Action::RecordCheck { .. }
                    | Action::RealmClose
                    | Action::RealmUpgrade { .. }
                    | Action::RealmTransfer(_) => None,
                    Action::CircleCreate => Some(CircleId(event.compute_id().0)),
                    _ => Some(event.circle),
                });
            }
            entry_count += commit.entries.len();
            if entry_count > MAX_SEARCHED_ENTRIES {
                return Ok(None);
            }
        }
        Ok(Some(circles))
    }
}

struct Comparison<'a> {
    api: &'a ApiState,
    original: &'a Snapshot,
    successor: &'a Snapshot,
}

impl Comparison<'_> {
    fn build_continuation(&self, realm: RealmId, named: Predecessor) -> Result<Continuation> {
        let Self { api, original, successor, .. } = *self;
        let (original_source, source) =
            (RealmSource::open(api, named.realm)?, RealmSource::open(api, realm)?);
        let named_head_status = original_source.check_named_head(named, &original.head)?;
        let changed_circles = match named_head_status {
            NamedHeadStatus::Verified => {
                original_source.list_changed_circles(named.commit_number, &original.head)?
            }
            _ => None,
        };
        let mut candidates = HashMap::<_, BTreeMap<_, _>>::default();
        for (id, circle) in &successor.circles {
            let StoredEntry { position, entry, .. } = source.read_creation(*id)?;
            let key = (circle.parent, entry.event.body.map(|digest| digest.hash));
            let creator = api.get_author(&entry.event.evidence_id)?;
            candidates.entry(key).or_default().insert(position, (*id, creator));
        }
        let root = source.read_creation(realm.get_root_circle())?;
        let owner = api.get_author(&root.entry.event.evidence_id)?;

        let (mut copies, mut circles) = (HashMap::default(), Vec::new());
        let mut reservation_limit = MAX_LISTED_RESERVATIONS;
        for &id in &original.visible_circles {
            let CircleSnapshot { parent, members, records } = original.get_circle(id)?;
            let body_hash = original_source.read_body_hash(id)?;
            let parent_copy = parent.map(|parent| copies.get(&parent).copied());
            let siblings = match parent_copy {
                Some(None) => None,
                _ => candidates.get(&(parent_copy.flatten(), body_hash)),
            };
            // The copy is the first one that a member has created.
            let copy = (siblings.into_iter().flat_map(BTreeMap::values))
                .find(|it| parent.is_none() || members.contains_key(&it.1.get_identity()));
            copies.extend(copy.map(|(copy, _)| (id, *copy)));
            if records.is_none() {
                continue;
            }
            let mut circle = ContinuedCircle {
                original: id,
                is_changed: changed_circles.as_ref().is_none_or(|changed| changed.contains(&id)),
                copy: copy.map(|(copy, _)| *copy),
                copier: copy.map(|(_, creator)| creator.clone()),
                salt: original_source.read_creation(id)?.body.get_present().map(|body| body.salt),
                differences: None,
                missing_reservations: Vec::new(),
            };
            self.compare_circle(&mut circle, reservation_limit)?;
            reservation_limit -= circle.missing_reservations.len();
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

    /// Sets the `differences` and `missing_reservations` of `circle`, if the caller may read its copy.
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
        let get_bound = |byte| Included((original_id, RecordKey(Hash([byte; 32]))));
        for (&(_, key), stored) in self.original.reservations.range((get_bound(0), get_bound(255)))
        {
            if records.get(&key).is_some()
                || (self.successor.reservations.get(&(copy_id, key)))
                    .is_some_and(|copied| copied.policy == stored.policy)
            {
                continue;
            }
            differences.changed_policy_count += 1;
            if copy.members.len() == 1
                && copied_records.get(&key).is_none()
                && circle.missing_reservations.len() < reservation_limit
            {
                let policy = stored.policy.clone();
                circle.missing_reservations.push(KeyReservation { hashed_key: key, policy });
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
            require!(
                !api.station.list_realms_below_floor().contains(&named.realm),
                ReplicaBehind,
                "this node is fetching realm {} again",
                named.realm
            );
            return Ok(None);
        }
        let original = self.read_stored_realm(api, named.realm, None, take_snapshot).await?;
        let state = api.clone();
        let compare = move || {
            let read_body_hash = |realm: RealmId| {
                RealmSource::open(&state, realm)?.read_body_hash(realm.get_root_circle())
            };
            if read_body_hash(realm)? != read_body_hash(named.realm)? {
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
        if api.station.find_successor(person, predecessor)? == Some(realm) {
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
        if continuation.has_differences() && !allow_differences {
            return Err(reject!(
                Forbidden,
                "realm {realm} omits {} commits of realm {predecessor}, or otherwise differs from it; \
                 review that, and run `realmlog realm accept {realm} --allow-differences`",
                continuation.omitted_commit_count
            )
            .into());
        }
        Ok(api.station.store_successor(person, predecessor, realm).await?)
    }
}
