//! Holds frames undecoded, and decides when they become a batch.
//!
//! Most of a small batch's cost is fixed. A paced gateway therefore takes one on every second tick,
//! and a busy follower without readers once per second. See `journal/mirror-intake.md`.

use std::time::{Duration, Instant};

use foldhash::HashSet;

use super::IntakeTypes;
use super::batch::{Batch, MAX_INLINE_BYTES};
use crate::pacer::Pacer;

/// This many bytes of copies are applied without further delay.
const MAX_DEFERRED_COPY_BYTES: usize = 16 << 20;
/// The pushes of two ticks still run on the driver's thread.
const MAX_DEFERRED_PUSH_BYTES: usize = MAX_INLINE_BYTES / 2;
/// About 500 copied events per second are applied without delay.
const COPIED_KIB_COST: Duration = Duration::from_millis(2);
const MAX_COPY_INTERVAL: Duration = Duration::from_secs(1);

/// The numbers of frames since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FrameCounts {
    pub copies: u64,
    pub pushes: u64,
}

pub(super) struct FrameQueue<T: IntakeTypes> {
    next_batch: Box<Batch<T>>,
    spare_batch: Option<Box<Batch<T>>>,
    pub relayed_stations: HashSet<T::Link>,
    pub received: FrameCounts,
    pub processed: FrameCounts,
    copy_pacer: Pacer,
    /// Whether the next tick takes a batch, whatever is queued.
    is_urgent: bool,
}

impl<T: IntakeTypes> Default for FrameQueue<T> {
    fn default() -> Self {
        Self {
            next_batch: Box::default(),
            spare_batch: None,
            relayed_stations: HashSet::default(),
            received: FrameCounts::default(),
            processed: FrameCounts::default(),
            copy_pacer: Pacer::new(COPIED_KIB_COST, MAX_COPY_INTERVAL),
            is_urgent: false,
        }
    }
}

impl<T: IntakeTypes> FrameQueue<T> {
    pub fn add_push(
        &mut self,
        link: T::Link,
        frame: T::Frame,
        byte_count: usize,
    ) -> Result<(), T::Frame> {
        let pushes = &mut self.next_batch.pushes;
        pushes.add_frame(link, frame, byte_count)?;
        self.received.pushes += 1;
        self.is_urgent |=
            pushes.byte_count > MAX_DEFERRED_PUSH_BYTES || self.relayed_stations.contains(&link);
        Ok(())
    }

    pub fn add_copy(
        &mut self,
        link: T::Link,
        frame: T::Frame,
        byte_count: usize,
    ) -> Result<(), T::Frame> {
        let copies = &mut self.next_batch.copies;
        copies.add_frame(link, frame, byte_count)?;
        self.received.copies += 1;
        self.is_urgent |= copies.byte_count >= MAX_DEFERRED_COPY_BYTES;
        Ok(())
    }

    pub fn request_batch(&mut self) {
        self.is_urgent = true;
    }

    pub fn request_copies(&mut self) {
        self.is_urgent |= !self.next_batch.copies.frames.is_empty();
    }

    pub fn compute_due_time(&self, now: Instant) -> Option<Instant> {
        if self.is_urgent || !self.next_batch.pushes.frames.is_empty() {
            return Some(now);
        }
        let has_copies = !self.next_batch.copies.frames.is_empty();
        has_copies.then(|| now + self.copy_pacer.compute_delay(now))
    }

    /// Returns `None` if the frames wait for one more tick.
    pub fn take_batch(&mut self, may_defer: bool, now: Instant) -> Option<Box<Batch<T>>> {
        self.is_urgent = may_defer && !self.is_urgent;
        if self.is_urgent {
            return None;
        }
        let spare_batch = self.spare_batch.take().unwrap_or_default();
        let mut batch = std::mem::replace(&mut self.next_batch, spare_batch);
        self.copy_pacer.charge_batch(now, batch.copies.byte_count >> 10);
        if !self.relayed_stations.is_empty() {
            let is_relayed = |(link, _): &(T::Link, _)| self.relayed_stations.contains(link);
            batch.pushes.frames.sort_by_cached_key(|frame| !is_relayed(frame));
            batch.relayed_frame_count = batch.pushes.frames.partition_point(is_relayed);
        }
        batch.counts = self.received;
        Some(batch)
    }

    pub fn finish_batch(&mut self, mut batch: Box<Batch<T>>) {
        self.processed = batch.counts;
        batch.clear();
        self.spare_batch = Some(batch);
    }
}
