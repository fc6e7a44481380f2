//! Messages between stations and siblings, Raft proposals and the station snapshot.

#![no_main]

use libfuzzer_sys::fuzz_target;

fuzz_target!(|bytes: &[u8]| realmlog_station::fuzzing::decode_messages(bytes));
