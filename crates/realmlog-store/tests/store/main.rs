//! Integration tests of the storage layer.

mod checkpoints;
mod codec;
mod disk;
mod index;
mod spans;
