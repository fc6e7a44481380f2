//! How bytes, Borsh objects and cursors appear in JSON.

use std::borrow::Cow;
use std::ops::Deref;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::openapi::{RefOr, Schema};
use utoipa::{PartialSchema, ToSchema};

/// Arbitrary bytes. JSON: `{"text": ...}` if they are UTF-8, and otherwise `{"base64": ...}`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Content(pub Bytes);

/// Bytes: `text` if they are UTF-8, and otherwise `base64`.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum EncodedContent<'a> {
    Text(Cow<'a, str>),
    Base64(String),
}

impl Content {
    /// Returns the bytes as text if they are UTF-8.
    pub fn as_text(&self) -> Option<&str> {
        str::from_utf8(self).ok()
    }
}

impl Deref for Content {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Serialize for Content {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.as_text() {
            Some(text) => EncodedContent::Text(text.into()),
            None => EncodedContent::Base64(BASE64_STANDARD.encode(&self.0)),
        }
        .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Content {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(match EncodedContent::deserialize(deserializer)? {
            EncodedContent::Text(text) => text.into_owned().into(),
            EncodedContent::Base64(text) => {
                BASE64_STANDARD.decode(text).map_err(Error::custom)?.into()
            }
        }))
    }
}

impl PartialSchema for Content {
    fn schema() -> RefOr<Schema> {
        EncodedContent::schema()
    }
}

impl ToSchema for Content {}

/// An object as the standard base64 of its Borsh encoding.
pub(crate) mod base64_borsh {
    use borsh::{BorshDeserialize, BorshSerialize};
    use realmlog_protocol::{decode, encode};

    use super::*;

    pub fn serialize<S: Serializer>(
        value: &impl BorshSerialize,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&BASE64_STANDARD.encode(encode(value)))
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: BorshDeserialize>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        let bytes = BASE64_STANDARD.decode(<String as Deserialize>::deserialize(deserializer)?);
        decode(&bytes.map_err(Error::custom)?).map_err(Error::custom)
    }
}

/// A cursor as `COMMIT.INDEX`.
pub(crate) mod cursor_text {
    use realmlog_protocol::Cursor;

    use super::*;

    pub fn serialize<S: Serializer>(cursor: &Cursor, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(cursor)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Cursor, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(Error::custom)
    }
}

/// A person as `PERSON_ID@ORGANIZATION_ID`.
mod identity_text {
    use realmlog_protocol::Identity;

    use super::*;

    pub fn serialize<S: Serializer>(identity: &Identity, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&format_args!("{}@{}", identity.person, identity.organization))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Identity, D::Error> {
        let text = String::deserialize(deserializer)?;
        let identity = text.split_once('@').and_then(|(person, organization)| {
            Some(Identity {
                person: person.parse().ok()?,
                organization: organization.parse().ok()?,
            })
        });
        identity.ok_or_else(|| Error::custom(format!("{text:?} is not PERSON_ID@ORGANIZATION_ID")))
    }
}

/// Defines a `#[serde(with)]` module for `Option<$type>` from the module for `$type`.
macro_rules! define_optional {
    ($name:ident, $inner:literal, $type:ty) => {
        pub(crate) mod $name {
            use super::*;

            #[derive(Serialize, Deserialize)]
            #[serde(transparent)]
            struct Wrapper(#[serde(with = $inner)] $type);

            pub fn serialize<S: Serializer>(
                value: &Option<$type>,
                serializer: S,
            ) -> Result<S::Ok, S::Error> {
                value.clone().map(Wrapper).serialize(serializer)
            }

            pub fn deserialize<'de, D: Deserializer<'de>>(
                deserializer: D,
            ) -> Result<Option<$type>, D::Error> {
                Ok(Option::deserialize(deserializer)?.map(|Wrapper(value)| value))
            }
        }
    };
}

define_optional!(optional_cursor, "cursor_text", realmlog_protocol::Cursor);
define_optional!(optional_identity, "identity_text", realmlog_protocol::Identity);
define_optional!(optional_bundle, "base64_borsh", realmlog_protocol::EvidenceBundle);
define_optional!(optional_proof, "base64_borsh", realmlog_protocol::StateProof);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn content_is_text_only_if_it_is_utf8() {
        for (bytes, expected) in
            [(&b"a\n"[..], r#"{"text":"a\n"}"#), (b"\xff", r#"{"base64":"/w=="}"#)]
        {
            let content = Content(Bytes::from_static(bytes));
            assert_eq!(serde_json::to_string(&content).unwrap(), expected);
            assert_eq!(serde_json::from_str::<Content>(expected).unwrap(), content);
        }
    }
}
