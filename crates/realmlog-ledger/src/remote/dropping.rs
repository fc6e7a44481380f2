//! When a mirror compacts which span, and what it keeps of a commit beyond what a station keeps.
//!
//! Much of that is needed only for a time: heads, current record values and the basis window. So a
//! mirror also compacts its packs again, in turn.

use std::collections::hash_map::Entry;
use std::time::{Duration, Instant};

use realmlog_core::CommitSummary;
use realmlog_protocol::limits::{BASIS_WINDOW_EVENTS, BASIS_WINDOW_MILLISECONDS};
use realmlog_protocol::{Action, RealmId};
use realmlog_store::disk::BudgetLevel;
use realmlog_store::{Record, Result, Span};

use super::ReleasePolicy;
use super::release::{ReleaseProgress, SpanPlan, is_circle_creation};
use super::stubs::{Anchor, ChunkStub, MESSAGE_CHANGE_MARKER};
use crate::commit_record::{ChunkHeader, parse_predecessor};
use crate::content::Content;
use crate::error::LedgerError;
use crate::ledger::{Ledger, Shared};
use crate::realm::{RealmHead, RecentCommit};
use crate::realm_reader::LocatedEntry;
use crate::redactions::is_current_value;

/// The realm metadata that marks a copy whose record values have been released.
pub(crate) const ABANDONED_METADATA_NAME: &str = "abandoned";
/// A span that need not be released is compacted if that frees this fraction of it.
pub(super) const MIN_GAIN_DIVISOR: u64 = 8;
/// Abandoned realms are swept from all spans once they fill this fraction of the mirror.
const MIN_ABANDONED_DIVISOR: u64 = 16;
/// The share of the disk budget beyond which packs may have to do without the basis window.
const MAX_PACK_DIVISOR: u64 = 8;

/// Each release earns a sweep of this fraction of a span in packs.
const SWEEP_DIVISOR: u64 = 4;
const MIN_SWEEP_COST_BYTES: u64 = 256 << 10;
/// The pause after a pass over all spans, in multiples of the time that it has wasted.
const PASS_PAUSE_FACTOR: u32 = 4;

/// The record locations from which a mirror's passes over its spans continue.
#[derive(Default)]
pub(super) struct SweepProgress {
    abandoned_location: Option<u64>,
    pack_location: u64,
    archived_location: u64,
    last_abandoned_check: Option<Instant>,
    last_pack_sweep: Option<Instant>,
    /// What releases have earned for sweeping packs, less what has been swept.
    pack_credit_bytes: i64,
    pass_location: u64,
    /// What the current pass has spent on spans that it could not compact.
    wasted_time: Duration,
    next_pass_time: Option<Instant>,
}

impl Ledger {
    /// Lists the realms whose current record values have been released.
    pub fn list_abandoned_realms(&self) -> Vec<RealmId> {
        self.list_realm_metadata(ABANDONED_METADATA_NAME).into_iter().map(|(id, _)| id).collect()
    }
}

impl Shared {
    /// Does one step of a mirror's compaction, and returns whether another one may be due at once.
    pub(super) fn drop_history(
        &self,
        content: &Content,
        progress: &mut ReleaseProgress,
        now: u64,
    ) -> Result<bool> {
        let is_short = self.disk.get_budget().get_level() >= BudgetLevel::Short;
        let sweeps = &mut progress.sweeps;
        if sweeps.abandoned_location.is_none() && self.claim_turn(&mut sweeps.last_abandoned_check)
        {
            sweeps.abandoned_location = content.find_abandoned_start()?;
            if sweeps.abandoned_location.is_some() {
                content.store.seal_span(|| now, 0)?;
                content.write_checkpoint(content.plan_checkpoint(None))?;
            }
        }
        let spans = content.store.list_spans();
        let find_span =
            |location| spans.iter().find(|span| span.get_record_locations().end > location);
        if let Some(location) = sweeps.abandoned_location {
            let span = find_span(location);
            sweeps.abandoned_location = span.map(|span| span.get_record_locations().end);
            span.map(|span| self.sweep_span(content, span, is_short, now)).transpose()?;
            return Ok(true);
        }
        let is_collecting = self.collect_evidence(content, progress, is_short, now);
        let is_collecting = content.skip_damage(is_collecting)? == Some(true);
        if !is_short {
            return Ok(is_collecting);
        }
        let spans = content.store.list_spans();
        if (spans.iter().all(Span::is_compacted) || self.disk.get_budget().is_room_awaited())
            && (content.count_unsaved_bytes() >= self.get_span_bytes()
                || content.store.has_unsaved_seal())
        {
            content.write_checkpoint(content.plan_checkpoint(None))?;
        }
        let has_more_work = self.free_space(content, progress, now)?
            || match self.must_drop_unarchived_commits() {
                // The sweep of archived commits has left the others in packs, and a commit that waits for
                // its station's archive must not hold up the later spans.
                true => {
                    (progress.sweeps.archived_location > 0 || progress.awaits_archive)
                        && self.sweep_next_span(content, &mut progress.sweeps, now)?
                }
                false => self.sweep_archived_commits(content, &mut progress.sweeps, now)?,
            };
        Ok(has_more_work || is_collecting)
    }

    /// Sweeps the next span that is older than some station's archive, so that archived commits go
    /// before the unarchived ones that block the oldest span. Returns `false` if there is none.
    fn sweep_archived_commits(
        &self,
        content: &Content,
        sweeps: &mut SweepProgress,
        now: u64,
    ) -> Result<bool> {
        let is_next = |span: &Span| {
            !span.is_compacted() && span.get_record_locations().end > sweeps.archived_location
        };
        let Some(span) = content.store.list_spans().into_iter().find(is_next) else {
            return Ok(false);
        };
        if !self.create_plan(content, &span, now)?.is_some_and(|plan| plan.is_partly_archived()) {
            return Ok(false);
        }
        sweeps.archived_location = span.get_record_locations().end;
        self.sweep_span(content, &span, true, now).map(|_| true)
    }

    fn claim_turn(&self, last_time: &mut Option<Instant>) -> bool {
        let is_due =
            last_time.is_none_or(|time| time.elapsed() >= self.options.maintenance_interval);
        if is_due {
            *last_time = Some(Instant::now());
        }
        is_due
    }

    /// Sweeps the next pack if that is due, and releases the oldest span. Returns whether more may be due.
    pub(super) fn free_space(
        &self,
        content: &Content,
        progress: &mut ReleaseProgress,
        now: u64,
    ) -> Result<bool> {
        let sweeps = &mut progress.sweeps;
        if self.claim_turn(&mut sweeps.last_pack_sweep) || sweeps.pack_credit_bytes > 0 {
            let spans = content.store.list_spans();
            let mut packs = spans.iter().filter(|span| span.is_compacted());
            let compute_cost_bytes =
                |span: &Span| span.stored_bytes.max(MIN_SWEEP_COST_BYTES) as i64;
            let pass_cost_bytes = packs.clone().map(compute_cost_bytes).sum();
            let next =
                packs.clone().find(|span| span.get_record_locations().end > sweeps.pack_location);
            if let Some(span) = next.or(packs.next()) {
                sweeps.pack_location = span.get_record_locations().end;
                // The next release waits for these sweeps, and a second pass would free nothing.
                sweeps.pack_credit_bytes =
                    sweeps.pack_credit_bytes.clamp(0, pass_cost_bytes) - compute_cost_bytes(span);
                self.sweep_span(content, span, true, now)?;
                // On a slow node every call can be the turn of a sweep, so that alone must not end it.
                if sweeps.pack_credit_bytes > 0 {
                    return Ok(true);
                }
            }
        }
        let has_released = match self.release_oldest_span(content, progress, now) {
            Err(error) if error.is_disk_full() => false,
            result => result?,
        };
        if has_released {
            progress.sweeps.pack_credit_bytes +=
                self.options.span_bytes.div_ceil(SWEEP_DIVISOR) as i64;
        }
        let is_awaited = self.disk.get_budget().is_room_awaited();
        Ok(has_released
            || (is_awaited && self.sweep_next_span(content, &mut progress.sweeps, now)?))
    }

    /// Does one step of a pass over all spans, so that a young commit in the oldest one holds up no
    /// writer. Returns `false` between two passes.
    fn sweep_next_span(
        &self,
        content: &Content,
        sweeps: &mut SweepProgress,
        now: u64,
    ) -> Result<bool> {
        let start_time = Instant::now();
        if sweeps.next_pass_time.is_some_and(|time| start_time < time) {
            return Ok(false);
        }
        let mut spans = content.store.list_spans().into_iter();
        let Some(span) = spans.find(|span| span.get_record_locations().end > sweeps.pass_location)
        else {
            let pause = std::mem::take(&mut sweeps.wasted_time) * PASS_PAUSE_FACTOR;
            (sweeps.pass_location, sweeps.next_pass_time) = (0, Some(start_time + pause));
            return Ok(false);
        };
        sweeps.pass_location = span.get_record_locations().end;
        if !self.sweep_span(content, &span, true, now)? {
            sweeps.wasted_time += start_time.elapsed();
        }
        Ok(true)
    }

    /// An operator who sets `min_local_history` below the window puts the budget first. A commit with
    /// an older basis may then wait for a source in a mirror, and is refused by a station.
    pub(super) fn can_keep_basis_window(&self, content: &Content) -> bool {
        let packs = content.store.list_spans().into_iter().filter(Span::is_compacted);
        self.options.min_local_history.as_millis() >= BASIS_WINDOW_MILLISECONDS.into()
            || packs.map(|span| span.stored_bytes).sum::<u64>()
                <= self.disk.get_budget().get_limit_bytes() / MAX_PACK_DIVISOR
    }

    /// Compacts `span` if enough of it can go, and returns whether it did. Unless the disk
    /// `is_short`, only abandoned realms can.
    pub(super) fn sweep_span(
        &self,
        content: &Content,
        span: &Span,
        is_short: bool,
        now: u64,
    ) -> Result<bool> {
        let Some(mut plan) = self.create_plan(content, span, now)? else { return Ok(false) };
        for realm in plan
            .realms
            .values_mut()
            .filter(|realm| !is_short && realm.policy == ReleasePolicy::ReleaseWhenShort)
        {
            realm.policy = ReleasePolicy::Keep;
        }
        plan.keeps_blocking_commits = true;
        plan.keep_unverifiable_commits();
        if content.skip_damage(plan.scan_span(span))?.is_none() {
            return Ok(false);
        }
        let freed_bytes = span.stored_bytes.saturating_sub(plan.kept.count_bytes());
        if freed_bytes > span.stored_bytes / MIN_GAIN_DIVISOR {
            return self.compact_span(plan, span);
        }
        // The sweep of abandoned realms ends when their prefixes have reached their heads.
        plan.realms.retain(|_, realm| realm.policy == ReleasePolicy::ReleaseNow);
        plan.extend_remote_prefixes();
        Ok(false)
    }
}

impl Content {
    fn count_unsaved_bytes(&self) -> u64 {
        self.store.get_ends().get_total_bytes() - self.store.get_checkpoint_ends().get_total_bytes()
    }

    /// Returns the first location of the abandoned realms that are still stored, if they are worth a sweep.
    fn find_abandoned_start(&self) -> Result<Option<u64>> {
        let (mut start, mut byte_count) = (None, 0);
        for realm in self.list_realms() {
            let (view, usage) = {
                let summary = &realm.read().summary;
                (summary.view.clone(), summary.usage)
            };
            if view.remote_commit_count <= view.head.number
                && self.get_release_policy(&view.head.realm) == ReleasePolicy::ReleaseNow
            {
                start = Some(view.start_location.min(start.unwrap_or(u64::MAX)));
                byte_count += usage.get_total_bytes();
            }
        }
        let is_worthwhile = start.is_some()
            && byte_count >= self.store.measure_disk_usage()? / MIN_ABANDONED_DIVISOR;
        Ok(start.filter(|_| is_worthwhile))
    }
}

/// Returns whether a basis before the commit of `summary` fails rule V6 in every commit after `head`.
fn is_before_basis_window(head: &RealmHead, summary: &CommitSummary) -> bool {
    head.timestamp.saturating_sub(summary.timestamp) > BASIS_WINDOW_MILLISECONDS
        || head.event_count.saturating_sub(summary.event_count) > BASIS_WINDOW_EVENTS
}

fn is_message_change(action: &Action) -> bool {
    matches!(action, Action::MessageEdit(_) | Action::MessageRedact(_))
}

impl SpanPlan<'_> {
    /// Plans the commit in `records`, of a realm that the mirror may release.
    pub(super) fn plan_dropped_commit(
        &mut self,
        header: &ChunkHeader,
        records: &[Record],
    ) -> Result<()> {
        let (number, summary) = (header.commit_number, header.summary);
        let needs_stub = self.pass_commit(header.realm_start, number, summary, records[0].location);
        let (head, mut peeked) = (self.realms[&header.realm_start].view.head, Vec::new());
        for record in records {
            peeked.extend(self.peek_entries(head.realm, record)?);
        }
        // The head's certificate proves the state.
        let mut is_kept = number == head.number
            || self.has_late_body(header, records)?
            || peeked.iter().any(|entry| match entry.event.action {
                Action::RealmTransfer(_) => true,
                ref action => is_circle_creation(action),
            });
        let previous_hash = parse_predecessor(&records[0].payload).unwrap_or_default();
        let mut anchor = Anchor::select(number, &summary, previous_hash, peeked.iter());
        let needs_entries = is_kept
            || needs_stub
            || peeked.iter().any(|entry| {
                matches!(entry.event.action, Action::RecordPut { .. })
                    || is_message_change(&entry.event.action)
            });
        let (mut stubs, mut bodies) = (Vec::new(), Vec::new());
        for record in records {
            let mut stub = ChunkStub {
                realm_start: header.realm_start,
                anchor: anchor.take(),
                ..ChunkStub::default()
            };
            if needs_entries {
                let chunk = self.decode_chunk(head.realm, record)?;
                stub.redactions = chunk.list_redactions(head.realm);
                if chunk.entries.iter().any(|stored| is_message_change(&stored.entry.event.action))
                {
                    stub.event_ids.push(MESSAGE_CHANGE_MARKER);
                }
                for entry in chunk.into_located_entries() {
                    stub.event_ids
                        .extend(needs_stub.then(|| entry.stored.entry.event.compute_id()));
                    if self.is_body_needed(header.realm_start, &entry)? {
                        is_kept = true;
                        bodies.extend(entry.stored.body);
                    }
                }
            }
            stub.commit = stub.needs_commit().then_some((number, summary));
            let payload = stub.encode_unless_empty();
            is_kept |= payload.as_ref().is_some_and(|payload| payload.len() > record.payload.len());
            stubs.extend(payload.map(|payload| (record, payload)));
        }
        if is_kept {
            bodies.iter().try_for_each(|body| self.keep_body(body))?;
            return records
                .iter()
                .try_for_each(|record| self.keep_chunk(head.realm, record).map(drop));
        }
        stubs.iter().for_each(|(record, payload)| self.kept.substitute_record(record, payload));
        Ok(())
    }

    /// Plans the `stub` in `record`, of a realm that the mirror may release.
    pub(super) fn plan_dropped_stub(&mut self, record: &Record, mut stub: ChunkStub) {
        if let Some((number, summary)) = stub.commit
            && !self.pass_commit(stub.realm_start, number, summary, record.location)
        {
            stub.event_ids.retain(|id| *id == MESSAGE_CHANGE_MARKER);
            stub.commit = stub.commit.filter(|_| stub.needs_commit());
        }
        if let Some(payload) = stub.encode_unless_empty() {
            self.kept.substitute_record(record, &payload);
        }
    }

    /// Takes a commit into its realm's remote prefix, and returns whether rules V6 and V7 need its stub.
    fn pass_commit(
        &mut self,
        realm_start: u64,
        number: u64,
        summary: CommitSummary,
        location: u64,
    ) -> bool {
        let realm = self.realms.get_mut(&realm_start).expect("the caller has found the realm");
        realm.commit_count = realm.commit_count.max(number + 1);
        let is_old = is_before_basis_window(&realm.view.head, &summary);
        if is_old && realm.oldest_basis.is_none_or(|(oldest, _)| oldest < number) {
            realm.oldest_basis = Some((number, RecentCommit { summary, location }));
        }
        if !self.keeps_basis_window {
            realm.first_local_ids = realm.first_local_ids.max(number + 1);
        }
        !is_old && number >= realm.first_local_ids
    }

    /// Returns whether the mirror must be able to read the body of `entry` without any source.
    pub(super) fn is_body_needed(&self, realm_start: u64, entry: &LocatedEntry) -> Result<bool> {
        let (realm, action) = (&self.realms[&realm_start], &entry.stored.entry.event.action);
        if is_circle_creation(action) || realm.policy == ReleasePolicy::ReleaseNow {
            return Ok(is_circle_creation(action));
        }
        let RealmHead { realm: id, number, .. } = realm.view.head;
        if entry.position.commit_number == number
            || realm.releases_values
            || !matches!(action, Action::RecordPut { .. })
        {
            return Ok(entry.position.commit_number == number);
        }
        match self.has_current_value(&id, entry) {
            Err(LedgerError::Store(error)) => Err(error),
            result => Ok(result.unwrap_or(false)),
        }
    }

    /// Loads no state. A value that was not current at a scan never becomes current.
    fn has_current_value(&self, id: &RealmId, entry: &LocatedEntry) -> crate::Result<bool> {
        let mut scans = self.current_versions.borrow_mut();
        let versions = match scans.entry(*id) {
            Entry::Occupied(scan) => scan.into_mut(),
            Entry::Vacant(_)
                if self.content.inspect_realm(id, |it| it.get_loaded_state().is_some())
                    != Some(false) =>
            {
                return self.content.read_realm(id, |_, state| is_current_value(state, entry));
            }
            Entry::Vacant(scan) => {
                let mut versions = Vec::new();
                self.content.scan_records(id, |_, record| versions.push(record.version))?;
                versions.sort_unstable();
                scan.insert(versions)
            }
        };
        Ok(versions.binary_search(&entry.position.to_record_version()).is_ok())
    }
}
