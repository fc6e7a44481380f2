//! Tests of the `realmlog` binary, on federations of real node processes.

mod audit;
mod demo;
mod dev;
mod disk;
mod node_faults;
mod operator_routes;
mod setup;
mod support;
