//! Stored realm and control states.

#![no_main]

use libfuzzer_sys::fuzz_target;
use realmlog_core::{ControlState, RealmState};
use realmlog_fuzz::{Mutation, SAMPLE, VERSION_2_REALM};
use realmlog_protocol::{decode, encode};

fuzz_target!(|mutation: Mutation| {
    for realm in [&SAMPLE.realm, &VERSION_2_REALM] {
        let _ = decode::<RealmState>(&mutation.apply_to(&encode(&realm.state)));
    }
    let _ = decode::<ControlState>(&mutation.apply_to(&encode(&SAMPLE.partner.control)));
});
