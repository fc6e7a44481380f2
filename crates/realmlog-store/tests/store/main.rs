//! Integration tests of the storage layer.

mod codec;
mod disk;
mod index;
