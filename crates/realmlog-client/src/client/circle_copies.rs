//! Copies circles into a successor realm. All progress is in that realm's log, so a repeated call
//! resumes.
//!
//! A copy is created, gets its records and policies while the copier is its only member, then gets
//! its members, and ends with the copier's `member.set_role` of themselves. Nobody can therefore take
//! a key before its protection, and a repeated call restores nothing that was deleted after the end.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use realmlog_protocol::limits::{DEFAULT_MAX_HOLD_MILLISECONDS, MAX_TRANSACTION_OPERATIONS};
use realmlog_protocol::{
    Action, Actor, CircleDescriptor, CircleId, ErrorCode, ExpectedVersion, Generation, Identity,
    Permission, RealmId, RecordBody, Role, TaskAttempt, encode, reject,
};
use serde::Serialize;

use crate::{
    BodyStatus, CircleView, Citation, Client, ClientError, Continuation, ContinuedCircle, Draft,
    EventQuery, RecordListQuery, RecordPage, RecordView, Result, collect_write_results,
    combine_policies,
};

const MAX_CONCURRENT_CIRCLES: usize = 8;
/// With one more body of the maximum size, a batch still fits a transaction.
const MAX_BATCH_BYTES: usize = 2 << 20;
/// A reservation, a put, a protection and a claim.
const MAX_DRAFTS_PER_RECORD: usize = 4;
/// A batch of an interrupted call can commit after the next call has listed the copy.
const MAX_COPY_ATTEMPTS: usize = 3;
const BODY_POLL_INTERVAL: Duration = Duration::from_millis(1_500);
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The body of a protected record whose value is erased or lost. It keeps the key taken.
const PLACEHOLDER_BODY: &[u8] = &[0];

type Members = BTreeMap<Identity, Role>;

/// Modifies [`Client::copy_circles`].
#[derive(Clone, Copy, Debug, Default)]
pub struct CopyOptions {
    /// Also add the persons of the predecessor's station to the root circle.
    pub keep_station_members: bool,
    /// Copy a circle whose state at the node may differ from that at the named commit, or some of
    /// whose values the node lacks.
    pub allow_differences: bool,
    /// Also copy the circles in which another member has a higher role.
    pub ignore_roles: bool,
}

/// What one call of [`Client::copy_circles`] has done.
#[derive(Clone, Debug, Default, Serialize)]
pub struct CopyReport {
    /// The circles that it has finished.
    pub copied_circle_count: usize,
    /// The records that it has written.
    pub copied_record_count: usize,
    /// The predecessor's circles that this person reads, and that have no copy which they can read.
    pub obstacles: BTreeMap<CircleId, CopyObstacle>,
}

/// Why a call has not copied a circle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CopyObstacle {
    /// Another member has created the copy, and has not added this person.
    OtherCopier,
    /// This person is no member of a copy of the parent circle.
    MissingParent,
    /// See [`CopyOptions::ignore_roles`].
    LowerRole,
    /// This person is no admin of the parent circle's copy.
    NotParentAdmin,
    /// See [`CopyOptions::allow_differences`].
    Changed,
    /// The node lacks the circle's name, or a new circle cannot have it.
    InvalidName,
}

struct Copier<'a> {
    client: &'a Client,
    options: CopyOptions,
    person: Identity,
    successor: RealmId,
    continuation: Continuation,
    original_views: BTreeMap<CircleId, CircleView>,
    original_members: BTreeMap<CircleId, Members>,
}

impl Client {
    /// Copies into `successor` each circle of its predecessor that this person should and can copy,
    /// with its records, policies and members. It holds up to 8 circles' records in memory.
    pub async fn copy_circles(
        &self,
        successor: RealmId,
        options: CopyOptions,
    ) -> Result<CopyReport> {
        self.get_station_head(successor).await?;
        let continuation = self.get_continuation(successor).await?;
        let realm = continuation.predecessor.realm;
        if !continuation.is_owner_valid {
            return Err(ClientError::Refused(reject!(
                Forbidden,
                "the creator of realm {successor} is no owner of realm {realm}"
            )));
        }
        let original_views = self.index_circles(realm).await?;
        let circles = continuation.circles.iter().map(|circle| circle.original);
        let original_members = self.index_members(realm, circles.collect()).await?;
        let person = self.credential().identity();
        let copier = Copier {
            client: self,
            options,
            person,
            successor,
            continuation,
            original_views,
            original_members,
        };
        copier.copy_circles().await
    }

    /// Unlike [`Self::list_records`], it also returns the records whose bodies are in transit.
    async fn list_record_states(&self, realm: RealmId, circle: CircleId) -> Result<RecordPage> {
        let path = format!("/v1/realms/{realm}/circles/{circle}/record-states");
        let (mut records, mut after) = (Vec::new(), None);
        loop {
            let min_commit = self.get_min_commit(realm);
            let query = RecordListQuery { after, min_commit, ..Default::default() };
            let mut page: RecordPage = self.get_from_upgraded_node(&path, &query).await?;
            self.observe_head(realm, &page.head);
            records.append(&mut page.records);
            after = page.next;
            if after.is_none() {
                return Ok(RecordPage { records, ..page });
            }
        }
    }

    async fn index_circles(&self, realm: RealmId) -> Result<BTreeMap<CircleId, CircleView>> {
        let views = self.list_circles(realm).await?.circles;
        Ok(views.into_iter().map(|view| (view.id, view)).collect())
    }

    async fn index_members(
        &self,
        realm: RealmId,
        circles: BTreeSet<CircleId>,
    ) -> Result<BTreeMap<CircleId, Members>> {
        let read_members = |circle| async move {
            let views = self.list_members(realm, circle).await?.members;
            Ok((circle, views.iter().map(|it| (it.member.get_identity(), it.role)).collect()))
        };
        stream::iter(circles).map(read_members).buffered(MAX_CONCURRENT_CIRCLES).try_collect().await
    }
}

impl Copier<'_> {
    async fn copy_circles(mut self) -> Result<CopyReport> {
        let (client, successor) = (self.client, self.successor);
        let root = successor.get_root_circle();
        let finished_copies = self.list_finished_copies().await?;
        let mut views = client.index_circles(successor).await?;
        let is_unfinished = |views: &BTreeMap<_, CircleView>, copy: &CircleId| {
            views.get(copy).is_some_and(|view| view.role == Role::Owner)
                && !finished_copies.contains(copy)
        };
        let root_members = match self.continuation.owner.get_identity() == self.person {
            true if is_unfinished(&views, &root) => self.select_root_members(),
            _ => client
                .index_members(successor, [root].into())
                .await?
                .remove(&root)
                .unwrap_or_default(),
        };
        let obstacles = loop {
            let (drafts, obstacles) = self.plan_creations(&views, &root_members);
            if drafts.is_empty() {
                break obstacles;
            }
            self.commit_drafts(drafts).await?;
            self.continuation = client.get_continuation(successor).await?;
            views = client.index_circles(successor).await?;
        };
        self.leave_duplicates(&views, &finished_copies).await?;

        let mut circles = self.continuation.circles.clone();
        circles.retain(|circle| {
            circle.copier.as_ref().is_some_and(|copier| copier.get_identity() == self.person)
                && circle.copy.is_some_and(|copy| is_unfinished(&views, &copy))
        });
        let copies =
            BTreeMap::from_iter(circles.iter().filter_map(|it| Some((it.original, it.copy?))));
        self.check_unchanged(&self.continuation, |original| copies.contains_key(original))?;
        let parents = copies.values().filter_map(|copy| views[copy].parent);
        let listed_circles = copies.values().copied().chain(parents).collect();
        let members = client.index_members(successor, listed_circles).await?;
        let mut private_copies = copies.clone();
        private_copies.retain(|_, copy| members[copy].len() == 1);
        let copied_record_count = stream::iter(private_copies.clone())
            .map(|(original, copy)| self.copy_records(original, copy))
            .buffer_unordered(MAX_CONCURRENT_CIRCLES)
            .try_fold(0, |sum, count| async move { Ok(sum + count) })
            .await?;
        self.copy_policies(&private_copies, &views).await?;
        self.copy_members(&circles, &views, members, root_members).await?;
        Ok(CopyReport { copied_circle_count: circles.len(), copied_record_count, obstacles })
    }

    /// Lists the circles in which this person has set their own role.
    async fn list_finished_copies(&self) -> Result<BTreeSet<CircleId>> {
        let query = EventQuery { action: Some(Permission::MemberSetRole), ..EventQuery::default() };
        let mut events =
            self.client.collect_events(self.successor, &query, usize::MAX).await?.events;
        events.retain(|event| {
            event.author.get_identity() == self.person
                && matches!(event.action, Action::MemberSetRole { member, .. } if member == self.person)
        });
        Ok(events.iter().map(|event| event.circle).collect())
    }

    fn select_root_members(&self) -> Members {
        let Continuation { predecessor, predecessor_head, head, .. } = &self.continuation;
        let station = predecessor_head.station;
        let keeps_station = self.options.keep_station_members
            || [self.person.organization, head.station].contains(&station);
        let root = predecessor.realm.get_root_circle();
        let mut members = self.original_members.get(&root).cloned().unwrap_or_default();
        members.retain(|member, _| keeps_station || member.organization != station);
        members
    }

    /// Returns the `circle.create` of each circle that can be created now, and why the others cannot.
    fn plan_creations(
        &self,
        views: &BTreeMap<CircleId, CircleView>,
        root_members: &Members,
    ) -> (Vec<Draft>, BTreeMap<CircleId, CopyObstacle>) {
        let (mut drafts, mut obstacles, mut copies) =
            (Vec::new(), BTreeMap::new(), BTreeMap::new());
        for circle in &self.continuation.circles {
            // The predecessor's station can have added this person to a circle since the listing.
            let Some(original) = (self.original_views.get(&circle.original))
                .filter(|_| self.original_members.contains_key(&circle.original))
            else {
                obstacles.insert(circle.original, CopyObstacle::Changed);
                continue;
            };
            let result = match circle.copy.map(|copy| views.get(&copy)) {
                Some(Some(view)) => {
                    copies.insert(circle.original, view);
                    continue;
                }
                Some(None) => Err(CopyObstacle::OtherCopier),
                None => {
                    let parent = original.parent.and_then(|parent| copies.get(&parent).copied());
                    self.plan_creation(circle, original, parent, root_members)
                }
            };
            match result {
                Ok(draft) => drafts.push(draft),
                Err(obstacle) => _ = obstacles.insert(circle.original, obstacle),
            }
        }
        (drafts, obstacles)
    }

    fn plan_creation(
        &self,
        circle: &ContinuedCircle,
        original: &CircleView,
        parent: Option<&CircleView>,
        root_members: &Members,
    ) -> Result<Draft, CopyObstacle> {
        let parent = parent.ok_or(CopyObstacle::MissingParent)?;
        let mut members = self.original_members[&original.id].iter();
        if !self.options.ignore_roles
            && members.any(|(id, role)| *role > original.role && root_members.contains_key(id))
        {
            return Err(CopyObstacle::LowerRole);
        }
        if parent.role < Role::Admin {
            return Err(CopyObstacle::NotParentAdmin);
        }
        if circle.is_changed && !self.options.allow_differences {
            return Err(CopyObstacle::Changed);
        }
        let name = original.name.clone().filter(|name| CircleDescriptor::check_name(name).is_ok());
        let (Some(name), Some(secret), Some(salt)) = (name, original.secret, circle.salt) else {
            return Err(CopyObstacle::InvalidName);
        };
        let descriptor = encode(&CircleDescriptor { secret, name });
        let citation = Some(Citation { nonce: rand::random(), salt });
        Ok(Draft { citation, ..Draft::new(parent.id, Action::CircleCreate, descriptor) })
    }

    /// Leaves the empty circles that this person has created after another copy of the same original.
    async fn leave_duplicates(
        &self,
        views: &BTreeMap<CircleId, CircleView>,
        finished_copies: &BTreeSet<CircleId>,
    ) -> Result<()> {
        let get_secret = |circle: &ContinuedCircle| {
            Some((self.original_views.get(&circle.original)?.secret?.0, circle.copy?))
        };
        let copies = BTreeSet::from_iter(self.continuation.circles.iter().filter_map(get_secret));
        let secrets = BTreeSet::from_iter(copies.iter().map(|(secret, _)| *secret));
        for view in views.values().filter(|view| !finished_copies.contains(&view.id)) {
            let Some(secret) = view.secret.map(|secret| secret.0) else { continue };
            if secrets.contains(&secret)
                && !copies.contains(&(secret, view.id))
                && self.client.list_members(self.successor, view.id).await?.members.len() == 1
                && self.client.list_records(self.successor, view.id, "").await?.records.is_empty()
            {
                self.client.send(self.successor, view.id, Action::MemberLeave, "").await?;
            }
        }
        Ok(())
    }

    /// Fails if a selected circle may differ from its state at the named commit.
    fn check_unchanged(
        &self,
        continuation: &Continuation,
        is_selected: impl Fn(&CircleId) -> bool,
    ) -> Result<()> {
        let mut circles = continuation.circles.iter().filter(|_| !self.options.allow_differences);
        let Some(circle) = circles.find(|it| it.is_changed && is_selected(&it.original)) else {
            return Ok(());
        };
        Err(ClientError::Refused(reject!(
            VersionConflict,
            "circle {} may have changed since commit {}, which realm {} names; `--allow-differences` copies its present state",
            circle.original,
            continuation.predecessor.commit_number,
            self.successor
        )))
    }

    /// A value can be lost with the station, so it waits only briefly for one in transit.
    async fn list_original_records(&self, original: CircleId) -> Result<RecordPage> {
        let (realm, mut attempt_count) = (self.continuation.predecessor.realm, 0);
        loop {
            attempt_count += 1;
            let page = self.client.list_record_states(realm, original).await?;
            let records = page.records.iter();
            let count = records.filter(|it| it.body_status == BodyStatus::Unavailable).count();
            if count > 0 && attempt_count < MAX_COPY_ATTEMPTS {
                tokio::time::sleep(BODY_POLL_INTERVAL).await;
            } else if count == 0 || self.options.allow_differences {
                return Ok(page);
            } else {
                return Err(ClientError::Refused(reject!(
                    ReplicaBehind,
                    "the node has not received {count} values of circle {original}; if no other member can supply them, `--allow-differences` copies the rest"
                )));
            }
        }
    }

    /// Returns the number of records that it has written.
    async fn copy_records(&self, original: CircleId, copy: CircleId) -> Result<usize> {
        let Self { client, successor, continuation, .. } = self;
        let mut page = self.list_original_records(original).await?;
        // The pages of one listing can have different heads.
        if client.get_min_commit(continuation.predecessor.realm)
            > Some(continuation.predecessor_head.get_min_commit())
        {
            let current = client.get_continuation(*successor).await?;
            self.check_unchanged(&current, |circle| *circle == original)?;
        }
        // A queue is in the order of its versions.
        page.records.sort_unstable_by_key(|record| record.version);
        let (actor, mut record_count) = (client.credential().grant().get_actor(), 0);
        for attempt in 1.. {
            let copies = client.list_record_states(*successor, copy).await?.records;
            let copied_keys = BTreeSet::from_iter(copies.into_iter().map(|it| it.hashed_key));
            let (mut batch, mut byte_count, mut batch_record_count) = (Vec::new(), 0, 0);
            let mut records =
                page.records.iter().filter(|it| !copied_keys.contains(&it.hashed_key)).peekable();
            let mut result = Ok(());
            while result.is_ok()
                && let Some(record) = records.next()
            {
                let drafts = create_record_drafts(record, page.head.generation, copy, &actor)?;
                batch_record_count += usize::from(!drafts.is_empty());
                byte_count += record.body_digest.length as usize;
                batch.extend(drafts);
                if batch.len() + MAX_DRAFTS_PER_RECORD > MAX_TRANSACTION_OPERATIONS
                    || byte_count >= MAX_BATCH_BYTES
                    || records.peek().is_none()
                {
                    result = self.commit_drafts(std::mem::take(&mut batch)).await;
                    record_count += if result.is_ok() { batch_record_count } else { 0 };
                    (byte_count, batch_record_count) = (0, 0);
                }
            }
            match result.as_ref().map_err(ClientError::code) {
                Err(ErrorCode::VersionConflict | ErrorCode::NotAuthor)
                    if attempt < MAX_COPY_ATTEMPTS =>
                {
                    client.get_station_head(*successor).await?;
                }
                _ => return result.map(|()| record_count),
            }
        }
        unreachable!("the last attempt returns")
    }

    /// Copies the maximum holds, and the reservations of absent records.
    async fn copy_policies(
        &self,
        copies: &BTreeMap<CircleId, CircleId>,
        views: &BTreeMap<CircleId, CircleView>,
    ) -> Result<()> {
        let mut drafts = Vec::new();
        for (original, copy) in copies {
            let get_max_hold =
                |view: &CircleView| view.max_hold_ms.unwrap_or(DEFAULT_MAX_HOLD_MILLISECONDS);
            let max_hold_ms = get_max_hold(&self.original_views[original]);
            if max_hold_ms != get_max_hold(&views[copy]) {
                drafts.push(Draft::new(*copy, Action::CircleSetMaxHold { max_hold_ms }, ""));
            }
        }
        loop {
            let continuation = self.client.get_continuation(self.successor).await?;
            self.check_unchanged(&continuation, |original| copies.contains_key(original))?;
            for circle in continuation.circles {
                let Some(copy) = copies.get(&circle.original) else { continue };
                drafts.extend(circle.missing_reservations.into_iter().map(|item| {
                    let policy = Some(item.policy);
                    Draft::new(*copy, Action::RecordReserve { key: item.hashed_key, policy }, "")
                }));
            }
            if drafts.is_empty() {
                return Ok(());
            }
            self.commit_drafts(std::mem::take(&mut drafts)).await?;
        }
    }

    /// Adds the members of `circles`, which are in the order of their depth, and finishes them.
    /// `members` has the present members of their copies and of those copies' parents.
    async fn copy_members(
        &self,
        circles: &[ContinuedCircle],
        views: &BTreeMap<CircleId, CircleView>,
        mut members: BTreeMap<CircleId, Members>,
        root_members: Members,
    ) -> Result<()> {
        let (mut additions, mut last_events) = (Vec::new(), Vec::new());
        for (original, copy) in circles.iter().filter_map(|it| Some((it.original, it.copy?))) {
            let allowed = views[&copy].parent.map_or(&root_members, |parent| &members[&parent]);
            let mut copy_members = members[&copy].clone();
            for (&member, &role) in &self.original_members[&original] {
                if allowed.contains_key(&member) && !copy_members.contains_key(&member) {
                    copy_members.insert(member, role);
                    additions.push(Draft::new(copy, Action::MemberAdd { member, role }, ""));
                }
            }
            let has_other_owner =
                copy_members.iter().any(|(id, role)| *id != self.person && *role == Role::Owner);
            let role =
                if has_other_owner { self.original_views[&original].role } else { Role::Owner };
            let action = Action::MemberSetRole { member: self.person, role };
            last_events.push(Draft::new(copy, action, ""));
            members.insert(copy, copy_members);
        }
        self.commit_drafts(additions).await?;
        self.commit_drafts(last_events).await
    }

    /// Commits `drafts` in order, in batches. A batch is a transaction only if an action needs that,
    /// so that a realm of rules version 1 keeps its members of release 0.3.0.
    async fn commit_drafts(&self, drafts: Vec<Draft>) -> Result<()> {
        let Self { client, successor, .. } = *self;
        for batch in drafts.chunks(MAX_TRANSACTION_OPERATIONS) {
            let mut backoff = client.connection.transport().start_backoff();
            loop {
                let result = match batch.iter().any(|draft| draft.action.needs_transaction()) {
                    true => client
                        .submit_drafts(successor, batch.to_vec(), None)
                        .await
                        .map(|_| Vec::new()),
                    false => client.send_all(successor, batch.to_vec()).await,
                };
                match result {
                    // Nothing was sent: the other circles' batches fill the client's backlog.
                    Err(ClientError::Refused(reason))
                        if reason.code == ErrorCode::Overloaded && backoff.wait().await =>
                    {
                        tokio::time::sleep(BACKLOG_POLL_INTERVAL).await;
                    }
                    result => break collect_write_results(result?).map(drop)?,
                }
            }
        }
        Ok(())
    }
}

/// Returns the events with which `copier` writes `record` to `circle`.
fn create_record_drafts(
    record: &RecordView,
    generation: Generation,
    circle: CircleId,
    copier: &Actor,
) -> Result<Vec<Draft>> {
    let key = record.hashed_key;
    let combined_policy = combine_policies(record.protection.as_ref(), record.reservation.as_ref());
    let expected = ExpectedVersion::Absent;
    let put = Action::RecordPut { key, expected, hold_until: None, override_hold: false };
    let put = match (&record.key, &record.value) {
        (Some(key), Some(value)) if RecordBody::check_key(key.as_bytes()).is_ok() => {
            let nonce = generation.decode_version(record.version).map_err(ClientError::Refused)?;
            let content = encode(&RecordBody { key: key.clone(), value: value.0.clone() });
            let citation = Some(Citation { nonce, salt: record.salt });
            Draft { citation, ..Draft::new(circle, put, content) }
        }
        _ if combined_policy.is_some() => Draft::new(circle, put, PLACEHOLDER_BODY),
        _ => return Ok(Vec::new()),
    };
    let may_claim =
        combined_policy.as_ref().is_none_or(|it| it.has_writer(copier) && !it.is_immutable);
    // A reservation cannot follow the put, and would refuse the put of a copier whom it excludes.
    let (reservation, protection) = match &record.reservation {
        Some(stored) if stored.policy.has_writer(copier) => {
            (Some(stored.policy.clone()), record.protection.clone().map(|stored| stored.policy))
        }
        _ => (None, combined_policy),
    };
    let create_draft = |action| Draft::new(circle, action, Bytes::new());
    let reserve = reservation.map(|it| Action::RecordReserve { key, policy: Some(it) });
    let protect = protection.map(|policy| Action::RecordProtect { key, policy });
    // A last attempt whose hold has ended keeps a dead task dead.
    let claim = (may_claim && record.task.is_some_and(|task| task.is_last_attempt)).then(|| {
        let task = TaskAttempt { key, expected: ExpectedVersion::Any, attempt: 1 };
        Action::TaskClaim { task, hold_until: 0, is_last_attempt: true }
    });
    let mut drafts = Vec::from_iter(reserve.map(create_draft));
    drafts.push(put);
    drafts.extend(protect.into_iter().chain(claim).map(create_draft));
    Ok(drafts)
}
