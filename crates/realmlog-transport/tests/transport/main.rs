//! Tests of transports that talk over real TLS connections on loopback.

mod authentication;
mod faults;
mod gateway;
mod lineages;
mod reachability;
mod releases;
mod sessions;
mod support;
mod transfers;
mod uplink;
