//! The compact encoding of events and commits, shared by the log files and the wire.
//!
//! Integers are varints, and 32-byte values that recur go through a dictionary. The encoding is
//! lossless for every value, valid or not, except that decoding refuses a batch path longer than
//! `MerklePath::MAX_LENGTH`. It is never hashed or signed.

mod dictionary;
mod objects;
mod primitives;

pub use dictionary::{
    DecodeDictionary, EncodeDictionary, StreamCapacity, StreamDecoder, StreamEncoder, ValueClass,
};
pub(crate) use dictionary::{hash_value, write_literal};
pub use objects::*;
pub use primitives::*;
