//! The hash of one Merkle node.

use crate::Hash;
use crate::hash::{Block, hash_padded_input};

/// Determines the bytes that precede a node's two child hashes.
#[derive(Clone, Copy, Debug)]
pub(super) enum NodeKind {
    Tree,
    Mountain,
    MapLeaf,
    /// Holds the index of the key bit that the branch tests.
    MapBranch(u8),
}

/// The padded SHA-256 input of a node.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(super) struct NodeInput(pub [Block; 2]);

impl NodeInput {
    pub const ZERO: Self = Self([[0; _]; _]);

    /// Overwrites every byte that is not zero in all nodes.
    #[inline(always)]
    pub fn set_node(&mut self, kind: NodeKind, [left, right]: [&Hash; 2]) {
        let (prefix, prefix_length) = match kind {
            NodeKind::Tree => ([0x00, 0], 1),
            NodeKind::Mountain => ([0x01, 0], 1),
            NodeKind::MapLeaf => ([0x02, 0], 1),
            NodeKind::MapBranch(bit_index) => ([0x03, bit_index], 2),
        };
        let bytes = self.0.as_flattened_mut();
        bytes[..2].copy_from_slice(&prefix);
        bytes[prefix_length..][..32].copy_from_slice(&left.0);
        bytes[prefix_length + 32..][..32].copy_from_slice(&right.0);
        bytes[prefix_length + 64..][..2].copy_from_slice(&[0x80, 0]);
        bytes[126..].copy_from_slice(&(8 * (prefix_length as u16 + 64)).to_be_bytes());
    }
}

/// Hashes nodes at once, or records them for later.
pub(super) trait NodeHasher {
    /// A hash, or a reference to one.
    type Node: Copy;

    fn add_hash(&mut self, hash: &Hash) -> Self::Node;

    fn add_node(&mut self, kind: NodeKind, children: [Self::Node; 2]) -> Self::Node;

    /// Hashes from `leaf` to the root. Bit `i` of `directions` is set if `siblings[i]` is a left child.
    ///
    /// Returns `None` for more than `max_length` siblings or a set bit that has no sibling.
    fn add_path(
        &mut self,
        kind: NodeKind,
        leaf: &Hash,
        directions: u128,
        siblings: &[Hash],
        max_length: usize,
    ) -> Option<Self::Node> {
        if siblings.len() > max_length || directions.unbounded_shr(siblings.len() as u32) != 0 {
            return None;
        }
        Some(siblings.iter().enumerate().fold(self.add_hash(leaf), |node, (index, sibling)| {
            let mut children = [self.add_hash(sibling); 2];
            children[(directions >> index & 1) as usize] = node;
            self.add_node(kind, children)
        }))
    }
}

pub(super) struct ImmediateHasher;

impl NodeHasher for ImmediateHasher {
    type Node = Hash;

    fn add_hash(&mut self, hash: &Hash) -> Hash {
        *hash
    }

    fn add_node(&mut self, kind: NodeKind, children: [Hash; 2]) -> Hash {
        let mut input = NodeInput::ZERO;
        input.set_node(kind, children.each_ref());
        hash_padded_input(&input.0)
    }
}
