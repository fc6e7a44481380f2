//! Hashes, Ed25519 keys, batch signature verification and Merkle structures.
//!
//! `docs/merkle.md` specifies the Merkle structures byte for byte.

mod byte_array;
mod hash;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod keys;
mod merkle;
mod prefetch;
mod verify;

pub use byte_array::ParseHexError;
pub use hash::{Hash, hash_tagged, hash_tagged_batch, sha256};
pub use keys::{KeyError, PublicKey, Signature, SigningKey, VerifyingKey};
pub use merkle::{
    MapLeaf, MapProof, MapProofStep, MerkleMap, MerklePath, MerkleTree, MountainProof,
    MountainRange,
};
pub use prefetch::prefetch_value;
pub use verify::{BatchItem, get_verifier_backend_name, verify_batch};
