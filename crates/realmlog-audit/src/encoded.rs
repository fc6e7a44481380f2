//! Binary values inside JSON responses.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{decode, encode};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A value whose JSON form is a string: its Borsh encoding in base64.
#[derive(Clone, Debug)]
pub struct Encoded<T>(pub T);

impl<T: BorshSerialize> Serialize for Encoded<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&BASE64_STANDARD.encode(encode(&self.0)))
    }
}

impl<'de, T: BorshDeserialize> Deserialize<'de> for Encoded<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = <String as Deserialize>::deserialize(deserializer)?;
        let bytes = BASE64_STANDARD.decode(text).map_err(D::Error::custom)?;
        decode(&bytes).map(Self).map_err(D::Error::custom)
    }
}
