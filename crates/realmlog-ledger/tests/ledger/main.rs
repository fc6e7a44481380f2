//! Integration tests of the ledger, on real files and signed histories.

mod bodies;
mod checkpoints;
mod copies;
mod corruption;
mod dropped_realms;
mod dropping;
mod erasure;
mod failures;
mod fixture;
mod groups;
mod joined_release;
mod mirror_damage;
mod missing_bodies;
mod reads;
mod remote;
mod revocations;
mod search;
mod states;
