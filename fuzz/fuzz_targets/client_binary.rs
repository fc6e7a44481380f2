//! The Borsh objects of the HTTP API, and the bodies that readers decode.

#![no_main]

use libfuzzer_sys::fuzz_target;
use realmlog_fuzz::decode_canonical;
use realmlog_protocol::{
    CircleDescriptor, EventId, EvidenceBundle, Outcome, ReadToken, Receipt, RecordBody, Signed,
    SignedControlEvent, StateKey, StateProof, StationIdentity, Submission,
};

fuzz_target!(|bytes: &[u8]| {
    decode_canonical::<Vec<Submission>>(bytes);
    decode_canonical::<Vec<Outcome>>(bytes);
    decode_canonical::<Signed<ReadToken>>(bytes);
    decode_canonical::<SignedControlEvent>(bytes);
    decode_canonical::<EvidenceBundle>(bytes);
    decode_canonical::<CircleDescriptor>(bytes);
    decode_canonical::<RecordBody>(bytes);
    decode_canonical::<StationIdentity>(bytes).map(|identity| identity.verify());
    decode_canonical::<Receipt>(bytes).map(|receipt| receipt.includes_event(&EventId::ZERO));
    decode_canonical::<StateProof>(bytes)
        .map(|proof| proof.proves_value(&StateKey::Settings, None));
});
