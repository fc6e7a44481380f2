//! Releases several small spans in one compaction while a writer waits for room.
//!
//! A release takes about 25 fsyncs in sequence whatever its size, and that rate limits the writer.

use realmlog_store::{DEFAULT_SEGMENT_BYTES, Result, Span, StoreError};

use super::release::SpanPlan;
use crate::commit_record::ChunkHeader;
use crate::content::Content;
use crate::ledger::Shared;

/// The most that one compaction releases, in multiples of `span_bytes`.
const MAX_JOINED_SPAN_COUNT: u64 = 16;
/// Beyond this size, the fsyncs are a small part of a release.
const MAX_JOINED_BYTES: u64 = DEFAULT_SEGMENT_BYTES;

impl Shared {
    /// Releases the first of the adjacent, uncompacted `spans` together with those that follow it.
    /// Returns `false` if the caller must release the first one alone.
    pub(super) fn release_joined_spans(
        &self,
        content: &Content,
        spans: &[Span],
        now: u64,
    ) -> Result<bool> {
        let max_bytes =
            MAX_JOINED_BYTES.min(self.options.span_bytes.saturating_mul(MAX_JOINED_SPAN_COUNT));
        let mut byte_count = 0;
        let is_within_limit = |span: &&Span| {
            byte_count += span.stored_bytes;
            byte_count <= max_bytes
        };
        let spans = &spans[..spans.iter().take_while(is_within_limit).count()];
        if spans.len() < 2 || !self.disk.get_budget().is_room_awaited() {
            return Ok(false);
        }
        let Some(mut plan) = self.create_plan(content, &spans[0], now)? else { return Ok(false) };
        // The output must fit in the room that the compaction of one span may need.
        let result = match plan.scan_releasable_spans(spans, self.options.span_bytes / 2) {
            Ok(Some(span)) => self.compact_span(plan, &span),
            result => result.map(|_| false),
        };
        match result {
            // The first span may be intact, or need less room.
            Err(error) if matches!(error, StoreError::Corrupt { .. }) || error.is_disk_full() => {
                Ok(false)
            }
            result => result,
        }
    }
}

impl SpanPlan<'_> {
    /// Scans `spans` until one has a commit that must stay, or the plan keeps `max_kept_bytes`. Returns
    /// the scanned ones as one span.
    fn scan_releasable_spans(
        &mut self,
        spans: &[Span],
        max_kept_bytes: u64,
    ) -> Result<Option<Span>> {
        let mut joined_span = None::<Span>;
        for span in spans {
            self.seal_time = span.get_seal_time();
            // A scan that ends within a span would leave a part of it in the plan.
            if self.kept.count_bytes() > max_kept_bytes || self.has_blocking_commit(span)? {
                break;
            }
            if self.scan_span(span)?.is_some() {
                return Ok(None);
            }
            joined_span = Some(joined_span.map_or(*span, |joined| joined.join_next(span)));
        }
        Ok(joined_span)
    }

    fn has_blocking_commit(&self, span: &Span) -> Result<bool> {
        let (mut reader, mut locations) =
            (self.content.store.create_reader(), span.get_record_locations());
        while let Some(record) = reader.read_next_record(&mut locations)? {
            if ChunkHeader::parse(&record.payload).is_some_and(|header| self.is_blocked_by(&header))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
