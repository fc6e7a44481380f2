//! Durable storage: log segments shared by all realms, their indexes, and checkpoints.

pub mod disk;
