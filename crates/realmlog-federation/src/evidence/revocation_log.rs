//! Fetches a long revocation log in segments, with bounded memory.
//!
//! Only the last entry's id is known, and each entry authenticates the one before it, while storage
//! needs them first to last. The log is therefore walked backwards to its stored prefix, and the
//! segments that were not kept are then fetched again in order.

use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use realmlog_engine::publisher::MAX_PUSHED_REVOCATIONS;
use realmlog_protocol::{EvidenceId, HashedSegment, OrganizationId};
use realmlog_transport::Link;
use tokio::sync::OwnedMutexGuard;
use tokio_util::task::AbortOnDropHandle;

use super::fetch::LARGE_REQUEST_TIMEOUT;
use super::quota::{Payer, REVOCATION_BYTES};
use crate::context::{Context, build_variant_error};
use crate::error::{FederationError, Result};
use crate::hedging::run_hedged;
use crate::wire::{EvidenceRequest, MAX_SEGMENT_LENGTH, Request, Response, RevocationSegment};

/// Bounds the length of a log that can be fetched at once to 268 million entries.
const MAX_SEGMENT_COUNT: usize = 4_096;
/// The earliest segments stay in memory, 16 MiB at most, and are not fetched twice.
const MAX_RETAINED_SEGMENTS: usize = 4;
const MAX_SEGMENTS_IN_FLIGHT: usize = 3;
/// Entries per write, which other evidence waits for. A segment of at most this many entries does not
/// wait for a thread of low priority.
const ENTRIES_PER_WRITE: usize = 1_024;
/// After this long, a fetch no longer waits for another one of the same organization's log, whose
/// source may be slow on purpose.
const CONCURRENT_FETCH_TIMEOUT: Duration = Duration::from_secs(30);

/// Lets one task at a time fetch each organization's log.
#[derive(Default)]
pub(super) struct LogLocks(Mutex<HashMap<OrganizationId, Weak<tokio::sync::Mutex<()>>>>);

impl LogLocks {
    async fn lock_log(&self, organization: OrganizationId) -> Option<OwnedMutexGuard<()>> {
        let lock = {
            let mut locks = self.0.lock();
            locks.retain(|_, lock| lock.strong_count() > 0);
            let lock = locks.get(&organization).and_then(Weak::upgrade).unwrap_or_default();
            locks.insert(organization, Arc::downgrade(&lock));
            lock
        };
        tokio::time::timeout(CONCURRENT_FETCH_TIMEOUT, lock.lock_owned()).await.ok()
    }
}

/// A segment's request, and its content if that was retained.
type PlannedSegment = (EvidenceRequest, Option<HashedSegment>);

impl Context {
    /// Returns once the mirror holds the log of `organization` that ends with the entry `request.id`.
    pub(super) async fn fetch_revocation_log(
        self: &Arc<Self>,
        organization: OrganizationId,
        request: EvidenceRequest,
        sources: &[Link],
        payer: Payer,
    ) -> Result<()> {
        let _lock = self.evidence_fetcher.log_locks.lock_log(organization).await;
        let mut sources = sources.to_vec();
        let plan = self.walk_log_backwards(request, &mut sources).await?;
        let start_fetch = |(request, retained): PlannedSegment| {
            let (context, mut sources) = (self.clone(), sources.clone());
            AbortOnDropHandle::new(tokio::spawn(async move {
                match retained {
                    Some(segment) => Ok(segment),
                    None => context.fetch_segment(request, &mut sources).await,
                }
            }))
        };
        let fetches = plan.into_iter().rev().map(start_fetch);
        let mut segments = stream::iter(fetches).buffered(MAX_SEGMENTS_IN_FLIGHT);
        while let Some(segment) = segments.next().await {
            let segment = segment.map_err(|_| FederationError::ShuttingDown)??;
            let context = self.clone();
            let is_large = segment.grants.len() > ENTRIES_PER_WRITE
                || !self.evidence_cache.contains(&segment.previous);
            self.workers.run_job(is_large, move || context.store_segment(&segment, payer)).await?;
        }
        Ok(())
    }

    /// Returns the segments that the mirror lacks, the last one first.
    async fn walk_log_backwards(
        self: &Arc<Self>,
        mut request: EvidenceRequest,
        sources: &mut Vec<Link>,
    ) -> Result<Vec<PlannedSegment>> {
        let mut plan = Vec::<PlannedSegment>::new();
        while request.id != EvidenceId::ZERO && !self.ledgers.has_evidence(&request.id)? {
            if plan.len() == MAX_SEGMENT_COUNT {
                return Err(FederationError::EvidenceUnavailable(request.id));
            }
            if let Some(index) = plan.len().checked_sub(MAX_RETAINED_SEGMENTS) {
                plan[index].1 = None;
            }
            let segment = self.fetch_segment(request, sources).await?;
            let ancestor_count = (MAX_SEGMENT_LENGTH - 1).min(request.ancestor_count * 4 + 3);
            let earlier = EvidenceRequest { id: segment.previous, ancestor_count, ..request };
            plan.push((std::mem::replace(&mut request, earlier), Some(segment)));
        }
        Ok(plan)
    }

    /// Tries `sources`, bulk links first, and removes those that fail.
    async fn fetch_segment(
        &self,
        request: EvidenceRequest,
        sources: &mut Vec<Link>,
    ) -> Result<HashedSegment> {
        while let Some(source) = self.evidence_fetcher.select_source(sources.iter(), true) {
            let backups = sources.iter().copied().filter(|other| *other != source).collect();
            let request_backup = |backup| async move {
                let segment = self.request_segment(backup, request).await.ok()?;
                self.evidence_fetcher.penalize_source(source);
                Some(segment)
            };
            match run_hedged(self.request_segment(source, request), backups, request_backup).await {
                Ok(segment) => return Ok(segment),
                Err(error) => tracing::debug!(?source, %error, "cannot fetch revocation entries"),
            }
            self.evidence_fetcher.penalize_source(source);
            sources.retain(|other| *other != source);
        }
        Err(FederationError::EvidenceUnavailable(request.id))
    }

    async fn request_segment(
        &self,
        source: Link,
        request: EvidenceRequest,
    ) -> Result<HashedSegment> {
        let call = Request::Revocations(request);
        let response = self.call_peer(source, &call, LARGE_REQUEST_TIMEOUT).await?;
        let Response::Revocations(segment) = response else { return Err(build_variant_error()) };
        self.counters.evidence_objects_received.add(segment.grants.len());
        let is_large = segment.grants.len() > ENTRIES_PER_WRITE;
        self.workers.run_job(is_large, move || check_segment(segment, &request)).await
    }

    fn store_segment(&self, segment: &HashedSegment, payer: Payer) -> Result<()> {
        let mut is_first = true;
        for chunk in segment.list_chunks(self.count_stored_entries(segment), ENTRIES_PER_WRITE) {
            if std::mem::take(&mut is_first) {
                self.load_local_evidence(&chunk.previous)?;
            }
            let first_id = chunk.get_ids()[0];
            self.charge_fetch(payer, first_id, chunk.grants.len() * REVOCATION_BYTES)?;
            if !self.store_revocations(&chunk)? {
                return Err(FederationError::EvidenceUnavailable(first_id));
            }
            // Siblings fetch a long log at their own speed.
            if segment.grants.len() as u64 <= MAX_PUSHED_REVOCATIONS && self.is_gateway() {
                self.copy_revocations_to_siblings(chunk);
            }
        }
        Ok(())
    }
}

/// Returns `segment` if it ends with the requested entry and is as long as the log allows.
fn check_segment(segment: RevocationSegment, request: &EvidenceRequest) -> Result<HashedSegment> {
    let (length, expected_length) = (segment.grants.len(), request.ancestor_count as usize + 1);
    let is_complete = length == expected_length
        || (length < expected_length && segment.previous == EvidenceId::ZERO);
    let segment = (is_complete && length > 0).then(|| HashedSegment::new(segment));
    if let Some(segment) = segment.filter(|segment| segment.get_last_id() == request.id) {
        return Ok(segment);
    }
    Err(FederationError::InvalidResponse(format!(
        "its {length} revocation entries are not the {expected_length} that end with {}",
        request.id
    )))
}
