//! The frames of one batch, and the chunks into which their runs are decoded.

use foldhash::HashMap;

use super::{FrameCounts, IntakeTypes, Run, RunRange};

/// A session with more queued bytes than this is closed, and resynchronizes.
const MAX_QUEUED_BYTES_PER_LINK: usize = 64 << 20;
const MAX_QUEUED_BYTES: usize = 256 << 20;
/// The runs of a peer with a larger backlog are not verified now, but pulled at low priority.
const MAX_VERIFIED_BYTES_PER_PEER: usize = 16 << 20;
/// Nor are those beyond this many runs, commits and entries of one peer in one batch.
const MAX_VERIFIED_ITEMS_PER_PEER: usize = 1 << 17;
/// A larger batch can take over 2 ms. A smaller one costs less than waking another thread twice.
pub(super) const MAX_INLINE_BYTES: usize = 64 << 10;
/// The frames for which a list keeps its memory between batches.
const RETAINED_FRAME_COUNT: usize = 1_024;
/// Gives signature batches of about 600, and about 400 KiB of decoded entries.
const ENTRIES_PER_CHUNK: usize = 448;

#[derive(Clone, Copy, Default)]
struct LinkUsage {
    byte_count: usize,
    item_count: usize,
}

/// The undecoded frames of either peers or siblings.
pub struct Backlog<T: IntakeTypes> {
    pub frames: Vec<(T::Link, T::Frame)>,
    pub(super) byte_count: usize,
    usage_by_link: HashMap<T::Link, LinkUsage>,
}

impl<T: IntakeTypes> Default for Backlog<T> {
    fn default() -> Self {
        Self { frames: Vec::new(), byte_count: 0, usage_by_link: HashMap::default() }
    }
}

impl<T: IntakeTypes> Backlog<T> {
    /// Returns whether the next frame of `link` must be pulled instead of verified.
    pub fn is_overloaded(&self, link: T::Link) -> bool {
        self.usage_by_link.get(&link).is_some_and(|usage| {
            usage.byte_count > MAX_VERIFIED_BYTES_PER_PEER
                || usage.item_count > MAX_VERIFIED_ITEMS_PER_PEER
        })
    }

    /// Counts the runs, commits and entries of a decoded frame of `link`.
    pub fn charge_items(&mut self, link: T::Link, item_count: usize) {
        self.usage_by_link.entry(link).or_default().item_count += item_count;
    }

    /// Returns `frame` if a bound is exceeded.
    pub(super) fn add_frame(
        &mut self,
        link: T::Link,
        frame: T::Frame,
        byte_count: usize,
    ) -> Result<(), T::Frame> {
        let usage = self.usage_by_link.entry(link).or_default();
        if usage.byte_count > MAX_QUEUED_BYTES_PER_LINK || self.byte_count > MAX_QUEUED_BYTES {
            return Err(frame);
        }
        usage.byte_count += byte_count;
        self.byte_count += byte_count;
        self.frames.push((link, frame));
        Ok(())
    }

    fn clear(&mut self) {
        self.frames.clear();
        self.frames.shrink_to(RETAINED_FRAME_COUNT);
        self.usage_by_link.clear();
        self.byte_count = 0;
    }
}

pub struct Batch<T: IntakeTypes> {
    pub copies: Backlog<T>,
    pub pushes: Backlog<T>,
    /// This many of the first pushes are from stations for which this node relays.
    pub relayed_frame_count: usize,
    /// Includes the frames of this batch.
    pub counts: FrameCounts,
}

impl<T: IntakeTypes> Default for Batch<T> {
    fn default() -> Self {
        let (copies, pushes) = Default::default();
        Self { copies, pushes, relayed_frame_count: 0, counts: FrameCounts::default() }
    }
}

impl<T: IntakeTypes> Batch<T> {
    /// Returns whether the batch needs a thread of its own, so as not to delay Raft and clients.
    pub fn is_large(&self) -> bool {
        self.copies.byte_count + self.pushes.byte_count > MAX_INLINE_BYTES
    }

    pub(super) fn clear(&mut self) {
        self.copies.clear();
        self.pushes.clear();
        self.relayed_frame_count = 0;
    }
}

/// Decoded runs that are verified and applied together, while they fit the CPU's cache.
pub struct Chunk<T: IntakeTypes> {
    pub(super) runs: Vec<T::DecodedRun>,
    pub(super) dropped_ranges: Vec<RunRange<T::Link>>,
    entry_count: usize,
}

impl<T: IntakeTypes> Default for Chunk<T> {
    fn default() -> Self {
        Self { runs: Vec::new(), dropped_ranges: Vec::new(), entry_count: 0 }
    }
}

impl<T: IntakeTypes> Chunk<T> {
    pub fn add_run(&mut self, run: T::DecodedRun, entry_count: usize) {
        self.entry_count += entry_count.max(1);
        self.runs.push(run);
    }

    /// Keeps only the range of `run`, whose sender is overloaded.
    pub fn drop_run(&mut self, run: T::DecodedRun) {
        self.entry_count += 1;
        self.dropped_ranges.push(run.get_range());
    }

    /// Returns the content, unless there is none, and reserves memory for a similar one.
    pub fn take_runs(&mut self) -> Option<Self> {
        (self.entry_count > 0).then(|| {
            let runs = Vec::with_capacity(self.runs.len().next_power_of_two());
            std::mem::replace(self, Self { runs, ..Self::default() })
        })
    }

    pub fn is_full(&self) -> bool {
        self.entry_count >= ENTRIES_PER_CHUNK
    }
}
