//! Chunks, frames, handshakes and directory gossip.

#![no_main]

use libfuzzer_sys::fuzz_target;

fuzz_target!(|bytes: &[u8]| realmlog_transport::fuzzing::decode_messages(bytes));
