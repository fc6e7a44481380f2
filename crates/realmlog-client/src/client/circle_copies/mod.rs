//! Copies circles into a successor realm. All progress is in that realm's log, so a repeated call
//! resumes.
//!
//! A copy is created, and gets its records and policies while the copier is its only member. Once the
//! node confirms that no original has changed meanwhile, the copier sets a mark, adds the members and
//! sets a second mark. Nobody can therefore take a key before its protection, the copies of one call
//! are of one commit, and a repeated call restores nothing that was deleted after the first mark.

mod records;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use realmlog_protocol::continuation::{MEMBERS_END_NONCE, RECORDS_END_NONCE};
use realmlog_protocol::limits::{DEFAULT_MAX_HOLD_MILLISECONDS, MAX_TRANSACTION_OPERATIONS};
use realmlog_protocol::{
    Action, CircleDescriptor, CircleId, ErrorCode, Identity, RealmId, Role, encode, reject,
};
use serde::Serialize;

use self::records::estimate_event_bytes;
use crate::transport::MAX_BATCH_BYTES;
use crate::{
    CircleView, Citation, Client, ClientError, Continuation, ContinuedCircle, CopyStage, Draft,
    Result, collect_write_results,
};

const MAX_CONCURRENT_CIRCLES: usize = 8;
/// An original can change during a copy, and a batch of an interrupted call can commit after the next
/// call has listed the copy.
const MAX_COPY_ATTEMPTS: usize = 3;
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(50);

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
    /// The circle has a copy of which this person is no member, yet or any more.
    OtherCopier,
    /// This person is no member of a copy of the parent circle.
    MissingParent,
    /// See [`CopyOptions::ignore_roles`].
    LowerRole,
    /// This person is no admin of the parent circle's copy.
    NotParentAdmin,
    /// See [`CopyOptions::allow_differences`].
    Changed,
    /// A transaction after the named commit has also changed a circle that this call cannot copy, or
    /// that is already copied.
    DividedTransaction,
    /// The node lacks the circle's name, or a new circle cannot have it.
    InvalidName,
}

struct Copier<'a> {
    client: &'a Client,
    options: CopyOptions,
    person: Identity,
    successor: RealmId,
    continuation: Continuation,
    /// The predecessor's head before this attempt has read anything of it.
    start_commit: u64,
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
        let mut report = CopyReport::default();
        for _ in 0..MAX_COPY_ATTEMPTS {
            if self.create_copier(successor, options).await?.copy_circles(&mut report).await? {
                return Ok(report);
            }
        }
        Err(ClientError::Refused(reject!(
            VersionConflict,
            "the predecessor of realm {successor} has changed during each of {MAX_COPY_ATTEMPTS} copies; close it or pause its writers"
        )))
    }

    async fn create_copier(&self, successor: RealmId, options: CopyOptions) -> Result<Copier<'_>> {
        let continuation = self.get_continuation(successor).await?;
        continuation.check_token_offset(successor).map_err(ClientError::Refused)?;
        let realm = continuation.predecessor.realm;
        if !continuation.is_owner_valid {
            return Err(ClientError::Refused(reject!(
                Forbidden,
                "the creator of realm {successor} is no owner of realm {realm}"
            )));
        }
        let original_views = self.index_circles(realm).await?;
        let circles = continuation.circles.iter().map(|circle| circle.original);
        let mut original_members = self.index_members(realm, circles.collect()).await?;
        self.remove_offboarded_persons(&mut original_members).await?;
        Ok(Copier {
            client: self,
            options,
            person: self.credential().identity(),
            successor,
            start_commit: continuation.predecessor_head.commit_number,
            continuation,
            original_views,
            original_members,
        })
    }

    /// An offboarding cannot end the memberships in a realm without a station. Only a person's own
    /// organization knows of it.
    async fn remove_offboarded_persons(
        &self,
        members: &mut BTreeMap<CircleId, Members>,
    ) -> Result<()> {
        let mut persons = BTreeSet::from_iter(members.values().flat_map(Members::keys).copied());
        persons.retain(|it| it.organization == self.credential().organization_id());
        let read_status = |identity: Identity| async move {
            Result::Ok((identity, self.get_person_status(identity.person).await?.is_revoked))
        };
        let statuses = stream::iter(persons).map(read_status).buffered(MAX_CONCURRENT_CIRCLES);
        let is_revoked: BTreeMap<_, _> = statuses.try_collect().await?;
        for members in members.values_mut() {
            members.retain(|member, _| is_revoked.get(member) != Some(&true));
        }
        Ok(())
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
    /// Returns `false`, and completes no copy, if an original has changed meanwhile.
    async fn copy_circles(mut self, report: &mut CopyReport) -> Result<bool> {
        let (client, successor) = (self.client, self.successor);
        let root = successor.get_root_circle();
        let mut views = client.index_circles(successor).await?;
        let root_members = match self.list_incomplete_copies(&views).first() {
            Some(circle) if circle.copy == Some(root) => self.select_root_members(),
            _ => client
                .index_members(successor, [root].into())
                .await?
                .remove(&root)
                .unwrap_or_default(),
        };
        report.obstacles = loop {
            let (drafts, obstacles) = self.plan_creations(&views, &root_members);
            if drafts.is_empty() {
                break obstacles;
            }
            self.commit_drafts(drafts).await?;
            self.continuation = client.get_continuation(successor).await?;
            views = client.index_circles(successor).await?;
        };
        self.leave_duplicates(&views).await?;

        let circles = self.list_incomplete_copies(&views);
        let copies =
            BTreeMap::from_iter(circles.iter().filter_map(|it| Some((it.original, it.copy?))));
        self.check_unchanged(&self.continuation, |original| copies.contains_key(original))?;
        let unmarked_circles = circles.iter().filter(|circle| circle.stage == CopyStage::Records);
        let private_copies =
            BTreeMap::from_iter(unmarked_circles.filter_map(|it| Some((it.original, it.copy?))));
        self.check_private(&private_copies).await?;
        self.check_transactions(&self.continuation, &private_copies)?;
        self.copy_max_holds(&private_copies, &views).await?;
        // An outdated reservation would refuse a put, and a deleted record can leave a key to reserve.
        self.copy_reservations(self.continuation.clone(), &private_copies).await?;
        report.copied_record_count += stream::iter(private_copies.clone())
            .map(|(original, copy)| self.copy_records(original, copy))
            .buffer_unordered(MAX_CONCURRENT_CIRCLES)
            .try_fold(0, |sum, count| async move { Ok(sum + count) })
            .await?;
        let current = client.get_continuation(successor).await?;
        let current = self.copy_reservations(current, &private_copies).await?;
        let is_selected = |original: &CircleId| copies.contains_key(original);
        self.check_unchanged(&current, is_selected)?;
        if has_later_change(&current, self.start_commit, is_selected) {
            return Ok(false);
        }
        self.check_transactions(&current, &private_copies)?;
        self.check_private(&private_copies).await?;
        let marks = private_copies.values();
        let marks = marks.map(|it| create_mark(*it, self.person, Role::Owner, RECORDS_END_NONCE));
        self.commit_drafts(marks.collect()).await?;

        let parents = copies.values().filter_map(|copy| views[copy].parent);
        let listed_circles = copies.values().copied().chain(parents).collect();
        let members = client.index_members(successor, listed_circles).await?;
        self.copy_members(&circles, &views, members, root_members).await?;
        report.copied_circle_count = circles.len();
        Ok(true)
    }

    /// Lists the circles whose copies this person has created and must still complete, parents first.
    fn list_incomplete_copies(
        &self,
        views: &BTreeMap<CircleId, CircleView>,
    ) -> Vec<ContinuedCircle> {
        let is_incomplete = |circle: &&ContinuedCircle| {
            let view = circle.copy.and_then(|copy| views.get(&copy));
            circle.stage != CopyStage::Complete
                && circle.copier.as_ref().is_some_and(|it| it.get_identity() == self.person)
                && view.is_some_and(|view| view.role == Role::Owner)
        };
        self.continuation.circles.iter().filter(is_incomplete).cloned().collect()
    }

    /// Fails if one of `copies` has a second member, who could take keys and see a partial state.
    async fn check_private(&self, copies: &BTreeMap<CircleId, CircleId>) -> Result<()> {
        let circles = copies.values().copied().collect();
        let members = self.client.index_members(self.successor, circles).await?;
        let Some((copy, _)) = members.iter().find(|(_, members)| members.len() > 1) else {
            return Ok(());
        };
        Err(ClientError::Refused(reject!(
            InvalidRequest,
            "circle {copy} of realm {} has got a member before all its records; run `realmlog member remove` for each other member, and repeat the command",
            self.successor
        )))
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
        if divides_transaction(&self.continuation, circle, |it| it.stage == CopyStage::Records) {
            return Err(CopyObstacle::DividedTransaction);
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
    async fn leave_duplicates(&self, views: &BTreeMap<CircleId, CircleView>) -> Result<()> {
        let get_secret = |circle: &ContinuedCircle| {
            Some((self.original_views.get(&circle.original)?.secret?.0, circle.copy?))
        };
        let copies = BTreeSet::from_iter(self.continuation.circles.iter().filter_map(get_secret));
        let secrets = BTreeSet::from_iter(copies.iter().map(|(secret, _)| *secret));
        for view in views.values() {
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

    /// Fails if `copies` would get only a part of a transaction after the named commit.
    fn check_transactions(
        &self,
        continuation: &Continuation,
        copies: &BTreeMap<CircleId, CircleId>,
    ) -> Result<()> {
        let is_selected = |circle: &ContinuedCircle| copies.contains_key(&circle.original);
        let mut circles = continuation.circles.iter().filter(|circle| is_selected(circle));
        let Some(circle) = circles.find(|it| divides_transaction(continuation, it, is_selected))
        else {
            return Ok(());
        };
        Err(ClientError::Refused(reject!(
            VersionConflict,
            "a transaction after commit {} may have changed circle {} together with one that this command does not copy; close the old realm and realm {}, and continue realm {} again",
            continuation.predecessor.commit_number,
            circle.original,
            self.successor,
            continuation.predecessor.realm
        )))
    }

    async fn copy_max_holds(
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
        self.commit_drafts(drafts).await
    }

    /// Sets and removes the reservations of absent records. Returns the first comparison, from
    /// `continuation` on, in which `copies` need no such change or their originals have changed.
    async fn copy_reservations(
        &self,
        mut continuation: Continuation,
        copies: &BTreeMap<CircleId, CircleId>,
    ) -> Result<Continuation> {
        let is_selected = |original: &CircleId| copies.contains_key(original);
        loop {
            self.check_unchanged(&continuation, is_selected)?;
            let mut drafts = Vec::new();
            for circle in &continuation.circles {
                let Some(copy) = copies.get(&circle.original) else { continue };
                drafts.extend(circle.reservation_changes.iter().map(|item| {
                    let (key, policy) = (item.hashed_key, item.policy.clone());
                    Draft::new(*copy, Action::RecordReserve { key, policy }, "")
                }));
            }
            if drafts.is_empty() || has_later_change(&continuation, self.start_commit, is_selected)
            {
                return Ok(continuation);
            }
            self.commit_drafts(drafts).await?;
            continuation = self.client.get_continuation(self.successor).await?;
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
            last_events.push(create_mark(copy, self.person, role, MEMBERS_END_NONCE));
            members.insert(copy, copy_members);
        }
        self.commit_drafts(additions).await?;
        self.commit_drafts(last_events).await
    }

    /// Commits `drafts` in order, in batches.
    async fn commit_drafts(&self, drafts: Vec<Draft>) -> Result<()> {
        let max_event_bytes = drafts.iter().map(estimate_event_bytes).max().unwrap_or(1);
        let batch_size = (MAX_BATCH_BYTES / max_event_bytes).clamp(1, MAX_TRANSACTION_OPERATIONS);
        for batch in drafts.chunks(batch_size) {
            self.commit_batch(batch.to_vec()).await?;
        }
        Ok(())
    }

    /// The batch is a transaction only if an action needs that, so that a realm of rules version 1
    /// keeps its members of release 0.3.0.
    async fn commit_batch(&self, batch: Vec<Draft>) -> Result<()> {
        let Self { client, successor, .. } = *self;
        let mut backoff = client.connection.transport().start_backoff();
        while !batch.is_empty() {
            let result = match batch.iter().any(|draft| draft.action.needs_transaction()) {
                true => client
                    .submit_drafts(successor, batch.clone(), &[], None)
                    .await
                    .map(|_| Vec::new()),
                false => client.send_all(successor, batch.clone()).await,
            };
            match result {
                // Nothing was sent: the other circles' batches fill the client's backlog.
                Err(ClientError::Refused(reason))
                    if reason.code == ErrorCode::Overloaded && backoff.wait().await =>
                {
                    tokio::time::sleep(BACKLOG_POLL_INTERVAL).await;
                }
                result => return collect_write_results(result?).map(drop),
            }
        }
        Ok(())
    }
}

/// Returns whether a transaction after the named commit links `circle` to one that is not selected.
fn divides_transaction(
    continuation: &Continuation,
    circle: &ContinuedCircle,
    is_selected: impl Fn(&ContinuedCircle) -> bool,
) -> bool {
    let group = circle.transaction_group;
    group.is_none()
        || continuation.circles.iter().any(|it| it.transaction_group == group && !is_selected(it))
}

/// Returns whether a selected circle may have changed after commit `number` of the predecessor.
fn has_later_change(
    continuation: &Continuation,
    number: u64,
    is_selected: impl Fn(&CircleId) -> bool,
) -> bool {
    let Continuation { circles, predecessor_head, .. } = continuation;
    predecessor_head.commit_number > number
        && circles.iter().any(|it| it.unchanged_since > number && is_selected(&it.original))
}

/// Returns a `member.set_role` of the copier whose `nonce` ends a stage of the copy.
fn create_mark(copy: CircleId, member: Identity, role: Role, nonce: u64) -> Draft {
    let citation = Some(Citation { nonce, salt: rand::random() });
    Draft { citation, ..Draft::new(copy, Action::MemberSetRole { member, role }, "") }
}
