//! The Merkle mountain range: an append-only accumulator of logarithmic size.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::node::{ImmediateHasher, NodeHasher, NodeKind};
use crate::{Hash, HashPlan, HashSlot, PlanResults};

/// The peaks of a Merkle mountain range. Each leaf must be a hash with a tag above `0x0f`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MountainRange {
    leaf_count: u64,
    /// One peak per set bit of `leaf_count`, oldest first.
    peaks: Vec<Peak>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Peak<Node = Hash> {
    hash: Node,
    /// The left fold of all older peaks and this one.
    prefix_root: Node,
}

/// Leaves that will be appended to a [`MountainRange`] once a [`HashPlan`] is evaluated.
#[derive(Debug)]
pub struct PlannedRange {
    leaf_count: u64,
    /// The number of the range's peaks that precede `peaks`.
    kept_peak_count: usize,
    peaks: SmallVec<[Peak<HashSlot>; 2]>,
}

impl PlannedRange {
    /// Starts after the last leaf of `range`, which must not change until [`Self::finish`].
    pub fn new(range: &MountainRange) -> Self {
        let (leaf_count, kept_peak_count) = (range.leaf_count, range.peaks.len());
        Self { leaf_count, kept_peak_count, peaks: SmallVec::new() }
    }

    /// Returns the root over the leaves so far.
    pub fn plan_root(&self, range: &MountainRange, plan: &mut HashPlan) -> HashSlot {
        self.plan_prefix_root(self.peaks.len(), range, plan)
    }

    /// Like [`MountainRange::append`] for each of `leaves`, as part of `plan`.
    #[inline]
    pub fn plan_appends(&mut self, range: &MountainRange, leaves: &[Hash], plan: &mut HashPlan) {
        let mut first_new_index = self.peaks.len();
        for leaf in leaves {
            let mut hash = plan.add_hash(leaf);
            for _ in 0..self.leaf_count.trailing_ones() {
                let left = self.peaks.pop().map(|peak| peak.hash).unwrap_or_else(|| {
                    self.kept_peak_count -= 1;
                    plan.add_hash(&range.peaks[self.kept_peak_count].hash)
                });
                hash = plan.add_node(NodeKind::Mountain, [left, hash]);
            }
            first_new_index = first_new_index.min(self.peaks.len());
            self.peaks.push(Peak { hash, prefix_root: hash });
            self.leaf_count += 1;
        }
        // The oldest peak is its own prefix root.
        for index in first_new_index.max(usize::from(self.kept_peak_count == 0))..self.peaks.len() {
            let children = [self.plan_prefix_root(index, range, plan), self.peaks[index].hash];
            self.peaks[index].prefix_root = plan.add_node(NodeKind::Mountain, children);
        }
    }

    /// Returns the root over the kept peaks and the first `peak_count` planned ones.
    #[inline]
    fn plan_prefix_root(
        &self,
        peak_count: usize,
        range: &MountainRange,
        plan: &mut HashPlan,
    ) -> HashSlot {
        match (self.peaks[..peak_count].last(), range.peaks[..self.kept_peak_count].last()) {
            (Some(peak), _) => peak.prefix_root,
            (None, peak) => plan.add_hash(peak.map_or(&Hash::ZERO, |peak| &peak.prefix_root)),
        }
    }

    /// Appends the planned leaves to `range`.
    pub fn finish(&self, range: &mut MountainRange, results: &PlanResults) {
        range.leaf_count = self.leaf_count;
        range.peaks.truncate(self.kept_peak_count);
        for peak in &self.peaks {
            range
                .peaks
                .push(Peak { hash: results[peak.hash], prefix_root: results[peak.prefix_root] });
        }
    }
}

impl MountainRange {
    /// Appends `leaf`, at an amortized cost of two hashes.
    pub fn append(&mut self, leaf: Hash) {
        self.append_with_observer(leaf, |_, _, _| {});
    }

    /// Returns the root, or [`Hash::ZERO`] if there are no leaves.
    pub fn root(&self) -> Hash {
        self.peaks.last().map_or(Hash::ZERO, |peak| peak.prefix_root)
    }

    /// Loads the peaks that the next append is likely to read into the CPU's cache.
    pub fn prefetch_peaks(&self) {
        crate::prefetch_value(&self.peaks[self.peaks.len().saturating_sub(3)..]);
    }

    /// Returns the number of leaves.
    pub fn len(&self) -> u64 {
        self.leaf_count
    }

    /// Returns whether there are no leaves.
    pub fn is_empty(&self) -> bool {
        self.leaf_count == 0
    }

    /// Appends `leaf` and calls `on_merge(height, left, right)` for each pair of merged subtrees.
    fn append_with_observer(&mut self, leaf: Hash, mut on_merge: impl FnMut(u32, Hash, Hash)) {
        let mut node = leaf;
        for height in 0..self.leaf_count.trailing_ones() {
            let left = self.peaks.pop().expect("each set bit of leaf_count has a peak").hash;
            on_merge(height, left, node);
            node = ImmediateHasher.add_node(NodeKind::Mountain, [left, node]);
        }
        self.push_peak(node);
        self.leaf_count += 1;
    }

    fn push_peak(&mut self, hash: Hash) {
        let prefix_root = match self.peaks.last() {
            Some(previous) => {
                ImmediateHasher.add_node(NodeKind::Mountain, [previous.prefix_root, hash])
            }
            None => hash,
        };
        self.peaks.push(Peak { hash, prefix_root });
    }
}

impl BorshSerialize for MountainRange {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.leaf_count, writer)?;
        self.peaks.iter().try_for_each(|peak| writer.write_all(&peak.hash.0))
    }
}

impl BorshDeserialize for MountainRange {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut range = Self { leaf_count: u64::deserialize_reader(reader)?, peaks: Vec::new() };
        for _ in 0..range.leaf_count.count_ones() {
            range.push_peak(Hash::deserialize_reader(reader)?);
        }
        Ok(range)
    }
}

/// A proof that a leaf is in a [`MountainRange`].
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize
)]
pub struct MountainProof {
    /// Bit `i` is set if `siblings[i]` is a left child.
    pub directions: u128,
    /// Sibling hashes, from the leaf to the root.
    pub siblings: Vec<Hash>,
}

impl MountainProof {
    /// The maximum number of siblings.
    pub const MAX_LENGTH: usize = 128;

    /// Builds the proof for the leaf at `leaf_index` from all `leaves` of the range, in one pass
    /// and logarithmic memory. Returns `None` if `leaf_index` is out of range.
    pub fn build(leaves: impl IntoIterator<Item = Hash>, leaf_index: u64) -> Option<Self> {
        let mut proof = Self::default();
        let mut range = MountainRange::default();
        for leaf in leaves {
            proof.observe_append(&mut range, leaf, leaf_index);
        }
        (leaf_index < range.leaf_count).then(|| proof.add_peaks(&range))
    }

    /// Builds the same proof as [`MountainProof::build`] from O(log n) prefixes of a range of
    /// `leaf_count` leaves. `read_leaf(index)` returns the range before that leaf, and the leaf.
    pub fn build_from_prefixes<E>(
        leaf_count: u64,
        leaf_index: u64,
        mut read_leaf: impl FnMut(u64) -> Result<(MountainRange, Hash), E>,
    ) -> Result<Option<Self>, E> {
        if leaf_index >= leaf_count {
            return Ok(None);
        }
        let (mut proof, mut index) = (Self::default(), leaf_index);
        loop {
            let (mut range, leaf) = read_leaf(index)?;
            proof.observe_append(&mut range, leaf, leaf_index);
            if index == leaf_count - 1 {
                return Ok(Some(proof.add_peaks(&range)));
            }
            // The last leaf of the next larger subtree that holds `leaf_index`.
            index = (index | (index + 1)).min(leaf_count - 1);
        }
    }

    /// Returns the root that this proof implies for `leaf`, or `None` if the proof is too long or
    /// sets an unused direction bit.
    pub fn compute_root(&self, leaf: Hash) -> Option<Hash> {
        ImmediateHasher.add_path(
            NodeKind::Mountain,
            &leaf,
            self.directions,
            &self.siblings,
            Self::MAX_LENGTH,
        )
    }

    /// Appends `leaf` to `range` and collects the siblings of `leaf_index` that this merges.
    fn observe_append(&mut self, range: &mut MountainRange, leaf: Hash, leaf_index: u64) {
        let differing_bits = range.leaf_count ^ leaf_index;
        range.append_with_observer(leaf, |height, left, right| match differing_bits >> height {
            0 => self.push_left_sibling(left),
            1 => self.siblings.push(right),
            _ => {}
        });
    }

    /// Extends a path that ends at a peak of `range` to its root.
    fn add_peaks(mut self, range: &MountainRange) -> Self {
        let peak_height = self.siblings.len();
        let peak_index = (range.leaf_count >> peak_height).count_ones() as usize - 1;
        if let Some(previous) = range.peaks[..peak_index].last() {
            self.push_left_sibling(previous.prefix_root);
        }
        self.siblings.extend(range.peaks[peak_index + 1..].iter().map(|peak| peak.hash));
        self
    }

    fn push_left_sibling(&mut self, sibling: Hash) {
        self.directions |= 1 << self.siblings.len();
        self.siblings.push(sibling);
    }
}
