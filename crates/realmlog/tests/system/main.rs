//! Tests of the `realmlog` binary, on federations of real node processes.

mod audit;
mod batch_order;
mod bench;
mod bench_scale;
mod byzantine;
mod demo;
mod dev;
mod disk;
mod disk_recovery;
mod fault_check;
mod format;
mod former_station;
mod key_rotation;
mod lost_history;
mod node_faults;
mod operator_routes;
mod partners;
mod read_gate;
mod restore;
mod revocation;
mod setup;
mod simulation;
mod stalled_clients;
mod support;
mod transfer;
mod user;
