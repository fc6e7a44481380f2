//! Which bytes of one file the budget has counted.

use std::ops::Range;

/// A hole counts when it is filled, because a measurement of the disk does not see it.
#[derive(Debug)]
pub(super) struct CountedExtent {
    length: u64,
    /// The bytes below `length` that a write has skipped.
    hole_bytes: u64,
}

impl CountedExtent {
    pub fn new(length: u64) -> Self {
        Self { length, hole_bytes: 0 }
    }

    pub fn truncate(&mut self, length: u64) {
        self.length = self.length.min(length);
        self.hole_bytes = self.hole_bytes.min(length);
    }

    /// Returns the bytes that a write of `range` allocates. While there are holes, an overwrite
    /// counts as filling one.
    pub fn count_growth(&mut self, range: Range<u64>) -> u64 {
        let filled_bytes =
            range.end.min(self.length).saturating_sub(range.start).min(self.hole_bytes);
        let appended_bytes = range.end.saturating_sub(range.start.max(self.length));
        self.hole_bytes += range.start.saturating_sub(self.length);
        self.hole_bytes -= filled_bytes;
        self.length = self.length.max(range.end);
        filled_bytes + appended_bytes
    }
}
