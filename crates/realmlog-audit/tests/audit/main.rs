//! Exports and proofs of a realm with revocations, a key rotation and a transfer.

mod exports;
mod fixture;
mod proofs;
