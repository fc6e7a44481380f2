//! Merkle structures. `docs/merkle.md` specifies their hashes and proofs.

mod map;
mod map_bucket;
mod map_builder;
mod map_proof;
mod mountain_range;
mod node;
mod plan;
mod tree;

pub use map::MerkleMap;
pub use map_builder::MapBuilder;
pub use map_proof::{MapLeaf, MapProof, MapProofStep};
pub use mountain_range::{MountainProof, MountainRange, PlannedRange};
pub use plan::{HashPlan, HashSlot, PlanResults};
pub use tree::{MerklePath, MerkleTree};
