//! Frees the commits of dropped realms in a governed ledger that has no archive, and so releases no span.

use std::sync::atomic::Ordering;

use foldhash::HashSet;
use realmlog_store::{Result, Span, StoreError};

use super::dropping::MIN_GAIN_DIVISOR;
use super::{ReleasePolicy, ReleaseProgress};
use crate::commit_record::ChunkHeader;
use crate::content::Content;
use crate::ledger::Shared;

impl Shared {
    /// Checks one span while the budget is nearly used up, and returns whether another may be due at
    /// once. Each span is checked once after a start, and once after each drop that can affect it.
    pub(super) fn sweep_dropped_realms(
        &self,
        content: &Content,
        progress: &mut ReleaseProgress,
        now: u64,
    ) -> Result<bool> {
        let location = &mut progress.dropped_realm_location;
        let dropped_start = content.remote.min_dropped_location.swap(u64::MAX, Ordering::AcqRel);
        *location = dropped_start.min(*location);
        if !self.must_drop_unarchived_commits() || content.is_erasure_awaiting_checkpoint() {
            return Ok(false);
        }
        let mut spans = content.store.list_spans().into_iter();
        let Some(span) = spans.find(|span| span.get_record_locations().end > *location) else {
            return Ok(false);
        };
        match self.remove_dropped_commits(content, &span, now) {
            Ok(false) => return Ok(false),
            Ok(true) => {}
            // Damage that no request has met must not fail the ledger.
            Err(error) if matches!(error, StoreError::Corrupt { .. }) || error.is_disk_full() => {
                tracing::warn!(%error, "cannot free the commits of dropped realms in one span");
            }
            Err(error) => return Err(error),
        }
        *location = span.get_record_locations().end;
        Ok(true)
    }

    /// Keeps every commit of the other realms. Returns `false` if `span` must be checked again later.
    fn remove_dropped_commits(&self, content: &Content, span: &Span, now: u64) -> Result<bool> {
        if !content.has_dropped_commits(span)? {
            return Ok(true);
        }
        let Some(mut plan) = self.create_plan(content, span, now)? else { return Ok(false) };
        plan.realms.values_mut().for_each(|realm| realm.policy = ReleasePolicy::Keep);
        plan.keeps_blocking_commits = true;
        plan.scan_span(span)?;
        let (allocated_bytes, remaining_bytes) =
            content.store.estimate_compaction(span, &mut plan.kept)?;
        if remaining_bytes < allocated_bytes - allocated_bytes / MIN_GAIN_DIVISOR {
            self.compact_span(plan, span)?;
        }
        Ok(true)
    }
}

impl Content {
    fn has_dropped_commits(&self, span: &Span) -> Result<bool> {
        let realms = self.list_realms().into_iter();
        let starts: HashSet<u64> =
            realms.map(|realm| realm.read().summary.view.start_location).collect();
        let (mut reader, mut locations) = (self.store.create_reader(), span.get_record_locations());
        while let Some(record) = reader.read_next_record(&mut locations)? {
            if ChunkHeader::parse(&record.payload)
                .is_some_and(|header| !starts.contains(&header.realm_start))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
