//! Hashes, Ed25519 keys, batch signature verification and Merkle structures.
//!
//! `docs/merkle.md` specifies the Merkle structures byte for byte.

mod byte_array;
#[cfg(target_arch = "x86_64")]
mod cpu;
mod hash;
mod keys;
mod merkle;
mod prefetch;
#[cfg(target_arch = "x86_64")]
mod simd;
#[cfg(target_arch = "x86_64")]
mod unroll;
mod verify;

pub use byte_array::ParseHexError;
pub use hash::{Hash, append_tagged_hashes, hash_tagged, sha256};
pub use keys::{KeyError, PublicKey, Signature, SigningKey, VerifyingKey};
pub use merkle::{
    HashPlan, HashSlot, MapBuilder, MapLeaf, MapProof, MapProofStep, MerkleMap, MerklePath,
    MerkleTree, MountainProof, MountainRange, PlanResults, PlannedRange,
};
pub use prefetch::{prefetch_bytes, prefetch_value};
pub use verify::{BatchItem, get_verifier_backend_name, verify_batch};
