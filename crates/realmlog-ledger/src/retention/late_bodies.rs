//! Erases expired messages that a transfer, a recovery or a replay has stored behind younger ones.

use std::ops::Range;

use foldhash::HashMap;
use realmlog_protocol::{RealmId, Timestamp};
use realmlog_store::{BodyLocation, Result, filter_local};

use super::is_message;
use crate::content::Content;
use crate::realm::RealmView;
use crate::realm_reader::RealmReader;

/// With the period's twelfth, it bounds how long the removal of a prefix may take a body first.
const MAX_DELAY_MS: u64 = 50 * 60_000;
/// Bounds the erasure queue, and the duration of a pass.
const MAX_ENTRIES_PER_PASS: usize = 1 << 18;

/// The commits of one copy of a realm whose bodies have been queued or have left with a prefix.
#[derive(Default)]
struct RealmProgress {
    start_location: u64,
    /// All commits below it are done, except those in `unscanned`.
    end: u64,
    unscanned: Range<u64>,
}

/// Nothing is stored, because a repeated erasure is harmless.
#[derive(Default)]
pub(super) struct LateBodyScan {
    realms: HashMap<RealmId, RealmProgress>,
    /// Of the last complete pass.
    cutoff: Timestamp,
}

impl LateBodyScan {
    /// Erases the remaining bodies of the messages that are some time before `cutoff`.
    pub fn erase_expired_bodies(
        &mut self,
        content: &Content,
        cutoff: Timestamp,
        period_ms: u64,
    ) -> Result<()> {
        let delay_ms = (period_ms / 12).min(MAX_DELAY_MS);
        let cutoff = cutoff.saturating_sub(delay_ms);
        if cutoff == 0 || cutoff.abs_diff(self.cutoff) < delay_ms / 5 {
            return Ok(());
        }
        let (mut previous_realms, mut entry_budget, mut result) =
            (std::mem::take(&mut self.realms), MAX_ENTRIES_PER_PASS, Ok(()));
        for realm in content.list_realms() {
            let view = realm.read().summary.view.clone();
            let RealmView { start_location, head, .. } = view;
            let progress = previous_realms
                .remove(&head.realm)
                .filter(|it| it.start_location == start_location);
            let mut progress =
                progress.unwrap_or(RealmProgress { start_location, ..Default::default() });
            // A damaged realm must not postpone the others.
            result = result.and(RealmReader::new(content, &view).queue_expired_bodies(
                &mut progress,
                cutoff,
                &mut entry_budget,
            ));
            self.realms.insert(head.realm, progress);
        }
        if entry_budget > 0 {
            self.cutoff = cutoff;
        }
        result.and(content.erase_queued_bodies())
    }
}

impl RealmReader<'_> {
    /// Goes back from the last expired commit, and stops at one whose messages have left with a prefix.
    fn queue_expired_bodies(
        &mut self,
        progress: &mut RealmProgress,
        cutoff: Timestamp,
        entry_budget: &mut usize,
    ) -> Result<()> {
        if progress.unscanned.is_empty() && *entry_budget > 0 {
            progress.unscanned = progress.end..self.count_commits_before(progress.end, cutoff)?;
            progress.end = progress.unscanned.end;
        }
        while *entry_budget > 0
            && let Some(number) = progress.unscanned.clone().next_back()
        {
            let commit = filter_local(self.list_message_bodies(number, entry_budget))?;
            let (is_released, mut bodies) = (commit.is_none(), commit.unwrap_or_default());
            let body_count = bodies.len();
            bodies.retain(|body| !self.content.store.is_body_expired(body));
            let late_commits = &self.view.late_body_commits;
            let is_first = is_released
                || (body_count > 0 && bodies.is_empty() && !late_commits.contains(&number));
            progress.unscanned.end = match is_first {
                true if !is_released && late_commits.end <= number => late_commits.end,
                true => 0,
                false => number,
            };
            for body in bodies {
                // A restart repeats the scan, which must not write again what is erased.
                if filter_local(self.reader.require_complete_erasure(&body)).is_err() {
                    self.content.state.lock().erasures.queue_expired_body(body);
                }
            }
        }
        Ok(())
    }

    /// Returns the number of commits before `time`, and at least `min_count`. Released ones count too.
    fn count_commits_before(&mut self, min_count: u64, time: Timestamp) -> Result<u64> {
        let mut numbers = min_count..self.view.head.number + 1;
        // Most realms have no new commit to expire.
        let mut number = numbers.start;
        while !numbers.is_empty() {
            let chunk = filter_local(self.read_first_chunk(number, number))?;
            match chunk.is_none_or(|chunk| chunk.header.summary.timestamp < time) {
                true => numbers.start = number + 1,
                false => numbers.end = number,
            }
            number = numbers.start.midpoint(numbers.end);
        }
        Ok(numbers.start)
    }

    fn list_message_bodies(
        &mut self,
        number: u64,
        entry_budget: &mut usize,
    ) -> Result<Vec<BodyLocation>> {
        let (mut bodies, mut next_chunk) =
            (Vec::new(), Some(self.read_first_chunk(number, number)?));
        while let Some(chunk) = next_chunk {
            for entry in self.decode_chunk(&chunk)?.into_located_entries() {
                *entry_budget = entry_budget.saturating_sub(1);
                if is_message(&entry.stored.entry.event) {
                    bodies.extend(self.locate_body(&entry)?);
                }
            }
            next_chunk = self.read_next_chunk(&chunk)?;
        }
        Ok(bodies)
    }
}
