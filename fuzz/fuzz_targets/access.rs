//! SCIM filters, resources and patches.

#![no_main]

use libfuzzer_sys::fuzz_target;

fuzz_target!(|text: &str| realmlog_access::fuzzing::apply_scim_requests(text));
