//! Integration tests of the storage layer.

mod disk;
