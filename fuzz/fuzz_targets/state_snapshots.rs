//! Stored realm and control states.

#![no_main]

use libfuzzer_sys::fuzz_target;
use realmlog_core::{ControlState, RealmState};
use realmlog_fuzz::{Mutation, SAMPLE};
use realmlog_protocol::{decode, encode};

fuzz_target!(|mutation: Mutation| {
    let _ = decode::<RealmState>(&mutation.apply_to(&encode(&SAMPLE.realm.state)));
    let _ = decode::<ControlState>(&mutation.apply_to(&encode(&SAMPLE.partner.control)));
});
