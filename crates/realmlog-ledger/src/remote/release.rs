//! Releases the oldest span of a ledger's files under disk pressure.
//!
//! It keeps whatever applying a later commit can read, so that no commit waits for remote history.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};

use foldhash::HashMap;
use realmlog_protocol::{Action, Cursor, Entry, OrganizationId, RealmId, Timestamp};
use realmlog_store::disk::BudgetLevel;
use realmlog_store::{BodyLocation, KeptItems, Record, Result, Span, StoreReader, filter_local};

use super::collection::{Collection, CollectionBackoff};
use super::dropping::{ABANDONED_METADATA_NAME, SweepProgress};
use super::{ChunkStub, CommitRanges, Coverage, ReleasePolicy};
use crate::commit_record::{Chunk, ChunkHeader, ChunkParts, decode_chunk, decode_chunk_parts};
use crate::content::{Content, LedgerState};
use crate::keys::LEDGER_STATE_KEY;
use crate::ledger::{LedgerKind, Shared};
use crate::realm::{RealmHead, RealmView, RecentCommit};
use crate::realm_reader::RealmReader;
use crate::side_record::SideRecord;

/// A mirror cannot drop its open span, so that span must be much smaller than a station's disk share.
const SPANS_PER_SHARE: u64 = 8;
const MIN_SHARE_SPAN_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub(crate) struct ReleaseProgress {
    /// The commit that stopped the last release. It saves scanning the span again in vain.
    blocking_commit: Option<ChunkHeader>,
    /// Whether that commit waits for its station's archive.
    pub(super) awaits_archive: bool,
    /// Like `blocking_commit`, the commits whose copies the source has not verified.
    unverified_commits: CommitRanges,
    /// The first locations of a mirror's spans that stay whole, because a record in them is damaged.
    damaged_spans: Vec<u64>,
    pub(super) sweeps: SweepProgress,
    /// The location from which [`Shared::sweep_dropped_realms`] continues.
    pub(super) dropped_realm_location: u64,
    pub(super) collection: Collection,
    pub(super) collection_backoff: CollectionBackoff,
}

pub(super) struct RealmPlan {
    pub view: RealmView,
    pub policy: ReleasePolicy,
    /// Whether current record values go too.
    pub releases_values: bool,
    /// The commits from this number on stay, whatever the policy is.
    first_kept_number: u64,
    /// A mirror's commits from this number on stay for now, if they are later than `archived_time`.
    archived_count: u64,
    archived_time: Timestamp,
    /// The length of the remote prefix in the last checkpoint.
    saved_commit_count: u64,
    /// The first commit whose ids a governed ledger needs, by the same checkpoint.
    saved_first_ids: u64,
    /// Whether a governed ledger keeps the commits of the last `min_local_history` before the head.
    keeps_tail: bool,
    /// How far the span extends a mirror's [`super::prefix::RemotePrefix`].
    pub commit_count: u64,
    pub oldest_basis: Option<(u64, RecentCommit)>,
    pub first_local_ids: u64,
}

impl RealmPlan {
    fn is_archived(&self, header: &ChunkHeader) -> bool {
        header.commit_number < self.archived_count || header.summary.timestamp <= self.archived_time
    }

    fn keeps_commit(&self, number: u64) -> bool {
        self.policy == ReleasePolicy::Keep || number >= self.first_kept_number
    }
}

/// Decides what stays of one span.
pub(super) struct SpanPlan<'a> {
    pub content: &'a Content,
    reader: StoreReader<'a>,
    /// By the location of commit 0. The records of other realms belong to dropped ones.
    pub realms: HashMap<u64, RealmPlan>,
    min_local_history_ms: u64,
    /// The node's clock, less `min_local_history_ms`.
    cutoff_time: u64,
    pub seal_time: u64,
    is_span_compacted: bool,
    /// Whether a commit that must stay for now is kept, instead of ending the scan.
    pub keeps_blocking_commits: bool,
    /// Whether a mirror keeps what rules V6 and V7 need of the commits in the basis window.
    pub keeps_basis_window: bool,
    pub kept: KeptItems,
    /// The commits of which a governed ledger releases a part, by realm and by the number of
    /// unverifiable ranges before them.
    released_commits: BTreeMap<(RealmId, usize), Range<u64>>,
    /// The commits that a governed ledger keeps because their archived copies are damaged.
    unverifiable_commits: HashMap<RealmId, Vec<Range<u64>>>,
    /// The sorted versions of the records of unloaded states.
    pub current_versions: std::cell::RefCell<HashMap<RealmId, Vec<u64>>>,
}

impl Shared {
    /// Seals the open span once it is full, and compacts one span if that is due. Returns whether
    /// more work may be due at once.
    pub(crate) fn release_history(
        &self,
        content: &Content,
        progress: &mut ReleaseProgress,
    ) -> Result<bool> {
        let now = get_time_ms();
        content.remote.evict_answers();
        content.store.seal_span(|| now, self.get_span_bytes())?;
        let has_source = content.remote.source.get().is_some();
        match self.kind {
            LedgerKind::Mirror if !has_source => Ok(false),
            _ if !has_source => self.sweep_dropped_realms(content, progress, now),
            LedgerKind::Mirror => self.drop_history(content, progress, now),
            _ if self.disk.get_budget().get_level() < BudgetLevel::Release => Ok(false),
            LedgerKind::Governed => self.free_space(content, progress, now),
        }
    }

    /// Keeps a fast writer's spans small. Returns whether it has sealed one.
    pub(crate) fn seal_full_span(&self, content: &Content) -> Result<bool> {
        // Each span adds files that the checkpoint of the next release has to sync. Spans below
        // `segment_bytes` would make each release slower than the last, so beside a backlog only
        // `release_history` seals them, one per step.
        let has_backlog = self.kind == LedgerKind::Mirror
            && self.disk.get_budget().get_level() >= BudgetLevel::Short
            && content.store.is_last_span_uncompacted();
        let min_bytes = if has_backlog { self.options.segment_bytes } else { 0 };
        content.store.seal_span(get_time_ms, self.options.span_bytes.max(min_bytes))
    }

    /// Returns whether the mirror has to choose between stopping a writer and dropping commits of a
    /// station that has no archive.
    pub(super) fn must_drop_unarchived_commits(&self) -> bool {
        let budget = self.disk.get_budget();
        budget.get_level() >= BudgetLevel::Warning
            || budget.is_room_awaited()
            || budget.is_shortage_injected()
    }

    /// Returns `archived_count` and `archived_time` of the [`RealmPlan`] of `head`, which bound every
    /// policy but [`ReleasePolicy::ReleaseNow`]. `is_full` is [`Self::must_drop_unarchived_commits`].
    pub(super) fn find_release_limits(
        &self,
        content: &Content,
        head: &RealmHead,
        is_full: bool,
    ) -> (u64, Timestamp) {
        const UNLIMITED: (u64, Timestamp) = (u64::MAX, Timestamp::MAX);
        let source = content.remote.source.get();
        match source.map_or(Coverage::EMPTY, |source| source.get_coverage(head)) {
            _ if self.disk.get_budget().is_shortage_injected() => UNLIMITED,
            Coverage::NoBackup if is_full => UNLIMITED,
            Coverage::NoBackup => (0, 0),
            Coverage::Prefix { commit_count: u64::MAX, .. } => UNLIMITED,
            Coverage::Prefix { commit_count, time } => {
                let is_valid = time > 0 && content.has_tenure_begun(&head.realm, time);
                (commit_count, if is_valid { time } else { 0 })
            }
        }
    }

    pub(super) fn get_span_bytes(&self) -> u64 {
        let (budget, span_bytes) = (self.disk.get_budget(), self.options.span_bytes);
        match budget.get_share_bytes() {
            _ if budget.is_shortage_injected() => 1,
            Some(share_bytes) if self.kind == LedgerKind::Mirror => {
                span_bytes.min((share_bytes / SPANS_PER_SHARE).max(MIN_SHARE_SPAN_BYTES))
            }
            _ => span_bytes,
        }
    }

    /// Returns `false` if there is no span to release, or it has a commit that must stay for now.
    pub(super) fn release_oldest_span(
        &self,
        content: &Content,
        progress: &mut ReleaseProgress,
        now: u64,
    ) -> Result<bool> {
        let spans = content.store.list_spans();
        let get_start = |span: &Span| span.get_record_locations().start;
        let is_excluded =
            |span: &Span| span.is_compacted() || progress.damaged_spans.contains(&get_start(span));
        let Some(spans) = spans.split(is_excluded).find(|spans| !spans.is_empty()) else {
            return Ok(false);
        };
        // A release that has just failed is first repeated alone, which costs no scan.
        if progress.blocking_commit.is_none()
            && progress.unverified_commits.is_empty()
            && self.release_joined_spans(content, spans, now)?
        {
            return Ok(true);
        }
        let span = &spans[0];
        let Some(mut plan) = self.create_plan(content, span, now)? else { return Ok(false) };
        // Until then the span waits for a repair, after which it leaves a smaller pack.
        if self.disk.get_budget().get_level() >= BudgetLevel::Warning {
            plan.keep_unverifiable_commits();
        }
        if progress.blocking_commit.is_some_and(|header| plan.is_blocked_by(&header))
            || (plan.unverifiable_commits.is_empty()
                && !content.verify_copies(&progress.unverified_commits))
        {
            return Ok(false);
        }
        let Some(blocking_commit) = content.skip_damage(plan.scan_span(span))? else {
            progress.damaged_spans.push(get_start(span));
            return Ok(true);
        };
        progress.blocking_commit = blocking_commit;
        progress.awaits_archive = blocking_commit
            .is_some_and(|header| !plan.realms[&header.realm_start].is_archived(&header));
        if progress.blocking_commit.is_some() {
            return Ok(false);
        }
        progress.unverified_commits = plan.list_released_commits();
        let is_compacted = self.compact_span(plan, span)?;
        if is_compacted {
            progress.unverified_commits.clear();
        }
        Ok(is_compacted)
    }

    /// Returns `None` while a restart can bring a dropped realm back, or the archive is unconfirmed.
    pub(super) fn create_plan<'a>(
        &self,
        content: &'a Content,
        span: &Span,
        now: u64,
    ) -> Result<Option<SpanPlan<'a>>> {
        let min_local_history_ms = convert_to_milliseconds(self.options.min_local_history);
        let plan = SpanPlan {
            content,
            reader: content.store.create_reader(),
            realms: content.plan_realms(|head| {
                self.find_release_limits(content, head, self.must_drop_unarchived_commits())
            })?,
            min_local_history_ms,
            cutoff_time: now.saturating_sub(min_local_history_ms),
            seal_time: span.get_seal_time(),
            is_span_compacted: span.is_compacted(),
            keeps_blocking_commits: false,
            keeps_basis_window: self.can_keep_basis_window(content),
            kept: KeptItems::default(),
            released_commits: BTreeMap::new(),
            unverifiable_commits: HashMap::default(),
            current_versions: Default::default(),
        };
        // After the plan has read the saved prefixes.
        let is_confirmed = self.kind == LedgerKind::Mirror
            || content.are_saved_prefixes_confirmed()
            || (content.remote.source.get().is_none()
                && plan.realms.values().all(|realm| realm.saved_commit_count == 0));
        Ok((is_confirmed && !content.is_erasure_awaiting_checkpoint()).then_some(plan))
    }

    /// Returns `false`, having removed nothing, if the source has not verified what `plan` releases, or
    /// a body has arrived that `plan` does not know of.
    pub(super) fn compact_span(&self, plan: SpanPlan, span: &Span) -> Result<bool> {
        let is_compacting = &plan.content.remote.is_compacting;
        is_compacting.store(self.kind == LedgerKind::Mirror, Ordering::SeqCst);
        let result = self.execute_plan(plan, span);
        is_compacting.store(false, Ordering::SeqCst);
        result
    }

    fn execute_plan(&self, plan: SpanPlan, span: &Span) -> Result<bool> {
        let content = plan.content;
        if !content.verify_copies(&plan.list_released_commits()) {
            return Ok(false);
        }
        if self.kind == LedgerKind::Mirror {
            // In this order, since a remote prefix takes no more message bodies.
            plan.extend_remote_prefixes();
            if plan.has_unplanned_body() {
                return Ok(false);
            }
            // No restart may go back to a head or a record version that the plan found outdated.
            content.write_checkpoint(content.plan_checkpoint(None))?;
        }
        content.store.compact_span(span, plan.kept)?;
        while content.store.merge_compacted_spans(self.options.segment_bytes)? {}
        content.store.purge_index_runs().map(|()| true)
    }
}

fn get_time_ms() -> u64 {
    convert_to_milliseconds(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
}

fn convert_to_milliseconds(duration: Duration) -> u64 {
    u64::try_from(duration.as_millis()).unwrap_or(u64::MAX)
}

impl Content {
    pub(super) fn get_release_policy(&self, realm: &RealmId) -> ReleasePolicy {
        self.remote.source.get().map_or(ReleasePolicy::Keep, |source| source.get_policy(realm))
    }

    fn verify_copies(&self, commits: &CommitRanges) -> bool {
        commits.is_empty()
            || self.remote.source.get().is_some_and(|source| source.verify_copies(commits))
    }

    pub(super) fn get_archived_time(&self, station: &OrganizationId) -> Timestamp {
        self.remote.source.get().map_or(0, |source| source.get_archived_time(station))
    }

    /// Returns whether the last station of `realm` has created it, or has made a commit through `time`.
    /// Otherwise a backup of that time may lack the realm, however old its commits are.
    fn has_tenure_begun(&self, realm: &RealmId, time: Timestamp) -> bool {
        let first_commit = self.inspect_realm(realm, |realm| {
            let (number, view) = (realm.summary.tenures.last()?.0, &realm.summary.view);
            (number > 0 && number >= view.remote_commit_count).then(|| {
                let is_stored = number <= view.head.number;
                is_stored.then(|| (number, RealmReader::starting_at(self, realm, number)))
            })
        });
        first_commit.flatten().is_none_or(|commit| {
            commit.is_some_and(|(number, mut reader)| {
                let chunk = reader.read_first_chunk(number, number);
                chunk.is_ok_and(|chunk| chunk.header.summary.timestamp <= time)
            })
        })
    }

    fn plan_realms(
        &self,
        find_limits: impl Fn(&RealmHead) -> (u64, Timestamp),
    ) -> Result<HashMap<u64, RealmPlan>> {
        let saved: LedgerState =
            self.store.decode_snapshot_value(&LEDGER_STATE_KEY)?.unwrap_or_default();
        let views = self.list_realms().into_iter().map(|realm| {
            let realm = realm.read();
            realm.first_late_commit.store(u64::MAX, Ordering::Relaxed);
            realm.summary.view.clone()
        });
        let plan_realm = |view: RealmView| {
            // Before the policy, which keeps everything of a station that has gone since.
            let (archived_count, archived_time) = find_limits(&view.head);
            let policy = self.get_release_policy(&view.head.realm);
            let keeps_tail = self.kind == LedgerKind::Governed && policy == ReleasePolicy::Keep;
            let releases_values =
                matches!(policy, ReleasePolicy::ReleaseNow | ReleasePolicy::ReleaseValuesBefore(_));
            let (policy, first_kept_number) = match policy {
                _ if keeps_tail => (ReleasePolicy::ReleaseWhenShort, u64::MAX),
                ReleasePolicy::ReleaseBefore(number)
                | ReleasePolicy::ReleaseValuesBefore(number) => {
                    (ReleasePolicy::ReleaseWhenShort, number)
                }
                _ => (policy, u64::MAX),
            };
            let (saved_commit_count, saved_first_ids) = saved
                .get_remote_prefix(&view)
                .map_or((0, 0), |prefix| (prefix.commit_count, prefix.first_local_ids));
            (
                view.start_location,
                RealmPlan {
                    first_local_ids: view.first_local_ids,
                    archived_count,
                    archived_time,
                    view,
                    policy,
                    first_kept_number,
                    releases_values,
                    saved_commit_count,
                    saved_first_ids,
                    keeps_tail,
                    commit_count: 0,
                    oldest_basis: None,
                },
            )
        };
        Ok(views.map(plan_realm).collect())
    }
}

impl SpanPlan<'_> {
    /// Returns whether the commit of `header` must stay for now, and with it the whole span.
    pub fn is_blocked_by(&self, header: &ChunkHeader) -> bool {
        let Some(realm) = self.realms.get(&header.realm_start) else { return false };
        let age_ms = realm.view.head.timestamp.saturating_sub(header.summary.timestamp);
        let is_releasable = match self.content.kind {
            LedgerKind::Governed => {
                header.commit_number < realm.saved_commit_count
                    || (realm.keeps_tail && age_ms < self.min_local_history_ms)
            }
            LedgerKind::Mirror => {
                realm.is_archived(header)
                    && (realm.releases_values
                        || self.seal_time.min(header.summary.timestamp) <= self.cutoff_time
                        || age_ms >= self.min_local_history_ms)
            }
        };
        realm.policy == ReleasePolicy::ReleaseWhenShort
            && !is_releasable
            && !realm.keeps_commit(header.commit_number)
    }

    /// Returns whether the span is old enough to go, and some but not all stations have archived its time.
    pub fn is_partly_archived(&self) -> bool {
        let realms = self.realms.values();
        let mut realms = realms.filter(|realm| realm.policy == ReleasePolicy::ReleaseWhenShort);
        self.seal_time <= self.cutoff_time
            && realms.clone().any(|realm| realm.archived_time < self.seal_time)
            && realms.any(|realm| {
                realm.archived_time >= self.seal_time
                    || realm.archived_count > realm.view.remote_commit_count
            })
    }

    /// Fills `kept`, or returns the first commit that blocks the release.
    pub fn scan_span(&mut self, span: &Span) -> Result<Option<ChunkHeader>> {
        let starts = self.realms.iter().map(|(start, realm)| (realm.view.head.realm, *start));
        let starts: HashMap<_, _> = starts.collect();
        let (mut locations, mut commit_records) = (span.get_record_locations(), Vec::new());
        while let Some(record) = self.reader.read_next_record(&mut locations)? {
            let Some(header) = ChunkHeader::parse(&record.payload) else {
                self.plan_side_record(&record, &starts)?;
                continue;
            };
            if self.is_blocked_by(&header) && !self.keeps_blocking_commits {
                return Ok(Some(header));
            }
            commit_records.push(record);
            if !header.has_continuation {
                self.plan_commit(&header, &commit_records)?;
                commit_records.clear();
            }
        }
        Ok(None)
    }

    fn plan_commit(&mut self, header: &ChunkHeader, records: &[Record]) -> Result<()> {
        let Some(realm) = self.realms.get(&header.realm_start) else { return Ok(()) };
        let id = realm.view.head.realm;
        if realm.keeps_commit(header.commit_number) || self.is_blocked_by(header) {
            return self.keep_commit(id, records);
        }
        if self.content.kind == LedgerKind::Mirror {
            return self.plan_dropped_commit(header, records);
        }
        let is_in_window = header.commit_number >= realm.saved_first_ids;
        if header.commit_number >= realm.saved_commit_count
            || self.is_unverifiable(&id, header.commit_number)
            || self.has_late_body(header, records)?
        {
            return self.keep_commit(id, records);
        }
        let mut stubs = Vec::new();
        for record in records {
            let entries = self.peek_entries(id, record)?;
            let has_redaction =
                entries.iter().any(|entry| matches!(entry.event.action, Action::MessageRedact(_)));
            if entries.iter().any(|entry| is_circle_creation(&entry.event.action)) {
                return self.keep_commit(id, records);
            }
            if has_redaction || is_in_window {
                stubs.extend(
                    self.build_stub(id, record, is_in_window)?.map(|payload| (record, payload)),
                );
            }
        }
        if stubs.iter().any(|(record, payload)| payload.len() > record.payload.len()) {
            return self.keep_commit(id, records);
        }
        stubs.iter().for_each(|(record, payload)| self.kept.substitute_record(record, payload));
        self.record_release(id, header.commit_number);
        Ok(())
    }

    /// Makes the scan keep the commits whose archived copies are damaged, so that the others can go.
    pub fn keep_unverifiable_commits(&mut self) {
        let source = self.content.remote.source.get();
        for (realm, numbers) in source.iter().flat_map(|it| it.list_unverifiable_commits()) {
            self.unverifiable_commits.entry(realm).or_default().push(numbers);
        }
    }

    fn is_unverifiable(&self, realm: &RealmId, number: u64) -> bool {
        let mut ranges = self.unverifiable_commits.get(realm).into_iter().flatten();
        ranges.any(|numbers| numbers.contains(&number))
    }

    fn list_released_commits(&self) -> CommitRanges {
        self.released_commits
            .iter()
            .map(|((realm, _), numbers)| (*realm, numbers.clone()))
            .collect()
    }

    fn record_release(&mut self, realm: RealmId, number: u64) {
        let ranges = self.unverifiable_commits.get(&realm).into_iter().flatten();
        let key = (realm, ranges.filter(|numbers| numbers.end <= number).count());
        let numbers = self.released_commits.entry(key).or_insert(number..number);
        *numbers = numbers.start.min(number)..numbers.end.max(number + 1);
    }

    /// Returns whether the files hold a body of the commit in `records` that arrived after it. That
    /// body may be in a later span, and a redaction finds it only through the commit.
    pub fn has_late_body(&mut self, header: &ChunkHeader, records: &[Record]) -> Result<bool> {
        let view = &self.realms[&header.realm_start].view;
        if !view.late_body_commits.contains(&header.commit_number) {
            return Ok(false);
        }
        let (realm, reader) = (view.head.realm, RealmReader::new(self.content, view));
        for record in records {
            for entry in self.decode_chunk(realm, record)?.into_located_entries() {
                if entry.stored.body.is_none() && reader.locate_body(&entry)?.is_some() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Reads no dictionary value, so only the kinds of the actions and the body digests are valid.
    pub fn peek_entries(&mut self, realm: RealmId, record: &Record) -> Result<Vec<Entry>> {
        let chunk = self.reader.decode_unverified(record, |input, dictionary| {
            decode_chunk_parts(realm, record.location, ChunkParts::Events(0), input, dictionary)
        });
        let chunk = chunk.map_or_else(|| self.decode_chunk(realm, record), Ok)?;
        Ok(chunk.entries.into_iter().map(|stored| stored.entry).collect())
    }

    pub fn decode_chunk(&mut self, realm: RealmId, record: &Record) -> Result<Chunk> {
        self.reader.take_references();
        self.reader.decode_record(record, |input, dictionary| {
            decode_chunk(realm, record.location, input, dictionary)
        })
    }

    fn keep_commit(&mut self, realm: RealmId, records: &[Record]) -> Result<()> {
        for record in records {
            let entries = self.keep_chunk(realm, record)?.entries;
            entries
                .iter()
                .flat_map(|entry| &entry.body)
                .try_for_each(|body| self.keep_body(body))?;
        }
        Ok(())
    }

    /// Keeps the chunk in `record` without its bodies.
    pub fn keep_chunk(&mut self, realm: RealmId, record: &Record) -> Result<Chunk> {
        let chunk = self.decode_chunk(realm, record)?;
        self.kept.keep_record(record);
        self.reader.take_references().into_iter().for_each(|at| self.kept.keep_literal(at));
        Ok(chunk)
    }

    /// Keeps `body`, unless an earlier compaction has released it.
    pub fn keep_body(&mut self, body: &BodyLocation) -> Result<()> {
        let is_stored = !self.is_span_compacted
            || match filter_local(self.reader.read_body(body)) {
                // Its repair needs the location.
                Err(error) if error.is_corruption() && self.content.kind == LedgerKind::Mirror => {
                    true
                }
                result => result?.is_some(),
            };
        if is_stored {
            self.kept.keep_body(body);
        }
        Ok(())
    }

    /// A redaction also covers later edits, and hides what a remote source has not erased yet.
    fn build_stub(
        &mut self,
        realm: RealmId,
        record: &Record,
        is_in_window: bool,
    ) -> Result<Option<Vec<u8>>> {
        let chunk = self.decode_chunk(realm, record)?;
        let ChunkHeader { realm_start, commit_number, summary, .. } = chunk.header;
        let mut stub = ChunkStub {
            realm_start,
            redactions: chunk.list_redactions(realm),
            ..ChunkStub::default()
        };
        if is_in_window {
            stub.commit = Some((commit_number, summary));
            stub.event_ids
                .extend(chunk.entries.iter().map(|stored| stored.entry.event.compute_id()));
        }
        Ok(stub.encode_unless_empty())
    }

    fn plan_side_record(&mut self, record: &Record, starts: &HashMap<RealmId, u64>) -> Result<()> {
        let find_realm = |id: &RealmId| {
            starts
                .get(id)
                .filter(|start| **start <= record.location)
                .map(|start| &self.realms[start])
        };
        let is_kept = match SideRecord::decode(&mut self.reader, record)? {
            // Only the replay of a mirror's tail reads these.
            Some(
                SideRecord::Metadata { .. }
                | SideRecord::DropRealm { .. }
                | SideRecord::GoneBodies { .. },
            ) => false,
            Some(SideRecord::Evidence { id, object }) => {
                !self.content.stored_evidence.lock().is_unused(&id, &object)
            }
            Some(SideRecord::CommitHashes { realm, .. }) => find_realm(&realm).is_some(),
            Some(SideRecord::Stub(stub)) => match self.realms.get(&stub.realm_start) {
                Some(realm) if self.content.kind == LedgerKind::Governed => {
                    let is_outdated =
                        stub.commit.is_some_and(|(number, _)| number < realm.saved_first_ids);
                    let rest = ChunkStub { commit: None, event_ids: Vec::new(), ..stub };
                    if is_outdated && let Some(payload) = rest.encode_unless_empty() {
                        self.kept.substitute_record(record, &payload);
                    }
                    !is_outdated
                }
                Some(realm) if realm.policy != ReleasePolicy::Keep => {
                    self.plan_dropped_stub(record, stub);
                    false
                }
                realm => realm.is_some(),
            },
            Some(SideRecord::LateCertificate { realm, number, .. }) => find_realm(&realm)
                .is_some_and(|realm| {
                    realm.keeps_commit(number) || number == realm.view.head.number
                }),
            Some(SideRecord::LateBody { realm, position, body }) => {
                let has_realm = find_realm(&realm).is_some();
                let is_kept = match find_realm(&realm) {
                    Some(realm) if realm.keeps_commit(position.commit_number) => true,
                    Some(realm) => self.is_late_body_kept(realm, position)?,
                    None => false,
                };
                if is_kept {
                    self.keep_body(&body)?;
                } else if has_realm && self.content.kind == LedgerKind::Governed {
                    self.record_release(realm, position.commit_number);
                }
                is_kept
            }
            _ => true,
        };
        if is_kept {
            self.kept.keep_record(record);
        }
        Ok(())
    }

    fn is_late_body_kept(&self, realm: &RealmPlan, position: Cursor) -> Result<bool> {
        let entry = RealmReader::new(self.content, &realm.view).read_entry(position);
        let Some(entry) = filter_local(entry)?.flatten() else { return Ok(false) };
        Ok(match self.content.kind {
            LedgerKind::Governed => {
                position.commit_number >= realm.saved_commit_count
                    || self.is_unverifiable(&realm.view.head.realm, position.commit_number)
                    || is_circle_creation(&entry.stored.entry.event.action)
            }
            LedgerKind::Mirror => {
                position.commit_number >= realm.commit_count.max(realm.view.remote_commit_count)
                    || self.is_body_needed(realm.view.start_location, &entry)?
            }
        })
    }

    /// Returns whether a body has arrived since the plan began, for a commit that it may drop.
    fn has_unplanned_body(&self) -> bool {
        self.realms.values().filter(|plan| plan.commit_count > 0).any(|plan| {
            let realm = self.content.get_realm(&plan.view.head.realm);
            realm.is_some_and(|realm| {
                realm.read().first_late_commit.load(Ordering::Relaxed) < plan.commit_count
            })
        })
    }

    /// Extends a mirror's remote prefixes over the span.
    pub fn extend_remote_prefixes(&self) {
        for plan in self.realms.values().filter(|plan| plan.commit_count > 0) {
            let id = plan.view.head.realm;
            let Some(realm) = self.content.get_realm(&id) else { continue };
            let mut realm = realm.write();
            let view = &realm.summary.view;
            if realm.is_dropped || view.start_location != plan.view.start_location {
                continue;
            }
            let previous = self.content.state.lock().get_remote_prefix(view);
            let bases = [previous.and_then(|prefix| prefix.oldest_basis), plan.oldest_basis];
            let oldest_basis = bases.into_iter().flatten().max_by_key(|(number, _)| *number);
            let commit_count = plan.commit_count.max(view.remote_commit_count);
            self.content.set_remote_prefix(
                &mut realm,
                commit_count,
                oldest_basis,
                plan.first_local_ids,
            );
            if plan.releases_values {
                let name = ABANDONED_METADATA_NAME.to_owned();
                self.content.state.lock().set_metadata(id, name, Some(Default::default()));
            }
        }
    }
}

/// Every write of a record needs the secret in the body of such an event.
pub(super) fn is_circle_creation(action: &Action) -> bool {
    matches!(action, Action::RealmCreate(_) | Action::CircleCreate)
}
