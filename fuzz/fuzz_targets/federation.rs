//! Messages between organizations, in Borsh and in the compact codec.

#![no_main]

use libfuzzer_sys::fuzz_target;
use realmlog_federation::wire::{
    DroppingSummary, Message, Request, Response, RunWithBodies, decode_page, encode_page,
};
use realmlog_fuzz::{Mutation, SAMPLE, decode_canonical};
use std::sync::LazyLock;

static PAGE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    encode_page(&RunWithBodies {
        certified: SAMPLE.certified.clone(),
        bodies: SAMPLE.bodies.clone(),
    })
});

fuzz_target!(|input: (Mutation, &[u8])| {
    let (mutation, bytes) = input;
    decode_canonical::<Message>(bytes);
    decode_canonical::<Request>(bytes);
    decode_canonical::<Response>(bytes);
    decode_canonical::<DroppingSummary>(bytes);
    for page in [decode_page(bytes), decode_page(&mutation.apply_to(&PAGE))].into_iter().flatten() {
        assert_eq!(decode_page(&encode_page(&page)).unwrap(), page);
    }
});
