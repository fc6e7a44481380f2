//! Verifies a signed JSON Web Token.
//!
//! The library verifies the signature. Its own token type is not used, because it refuses a token in
//! which any standard claim has another type than the specified one, as those of some providers do.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use openidconnect::JsonWebKey;
use openidconnect::core::{CoreJsonWebKey, CoreJwsSigningAlgorithm};
use realmlog_client::get_current_time;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use serde_json::Value;

use crate::keys::is_same_secret;

const MAX_CLOCK_OFFSET_SECONDS: f64 = 60.0;
const ALGORITHMS: [CoreJwsSigningAlgorithm; 9] = {
    use CoreJwsSigningAlgorithm::*;
    [
        RsaSsaPkcs1V15Sha256,
        RsaSsaPkcs1V15Sha384,
        RsaSsaPkcs1V15Sha512,
        RsaSsaPssSha256,
        RsaSsaPssSha384,
        RsaSsaPssSha512,
        EcdsaP256Sha256,
        EcdsaP384Sha384,
        EdDsa,
    ]
};
const TOKEN_TYPES: [&str; 4] = ["jwt", "jose", "application/jwt", "application/jose"];

#[derive(Default, Deserialize)]
pub struct KeySet {
    #[serde(deserialize_with = "parse_keys")]
    keys: Vec<CoreJsonWebKey>,
}

/// Omits the keys of unknown types.
fn parse_keys<'de, D: Deserializer<'de>>(source: D) -> Result<Vec<CoreJsonWebKey>, D::Error> {
    let parse_key = |mut key: Value| {
        // The name of a signing key in a SPIFFE bundle.
        if key["use"] == "jwt-svid" {
            key["use"] = "sig".into();
        }
        serde_json::from_value(key).ok()
    };
    Ok(Vec::deserialize(source)?.into_iter().filter_map(parse_key).collect())
}

#[derive(Deserialize)]
struct Header {
    alg: CoreJwsSigningAlgorithm,
    kid: Option<String>,
    typ: Option<String>,
    cty: Option<Value>,
    crit: Option<Value>,
}

/// A token that has not been verified.
pub struct Token<'a> {
    header: Header,
    pub unverified_claims: Value,
    message: &'a str,
    signature: Vec<u8>,
}

fn decode_part<T: DeserializeOwned>(text: &str) -> Option<T> {
    serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(text).ok()?).ok()
}

fn require(condition: bool, cause: &'static str) -> Result<(), &'static str> {
    condition.then_some(()).ok_or(cause)
}

impl<'a> Token<'a> {
    pub fn parse(text: &'a str) -> Result<Self, &'static str> {
        let parse_parts = || {
            let (message, signature) = text.rsplit_once('.')?;
            let (header, claims) = message.split_once('.')?;
            let (header, unverified_claims) = (decode_part(header)?, decode_part(claims)?);
            let signature = BASE64_URL_SAFE_NO_PAD.decode(signature).ok()?;
            Some(Self { header, unverified_claims, message, signature })
        };
        parse_parts().ok_or("it is not a signed JWT")
    }

    /// The library refuses a key whose `kty`, `use` or `alg` does not allow the token's algorithm.
    pub fn is_signed_by(&self, KeySet { keys }: &KeySet) -> bool {
        let Header { alg, kid, .. } = &self.header;
        ALGORITHMS.contains(alg)
            && keys.iter().any(|key| {
                kid.as_ref().is_none_or(|id| key.key_id().is_some_and(|key_id| **key_id == *id))
                    && key.verify_signature(alg, self.message.as_bytes(), &self.signature).is_ok()
            })
    }

    /// Returns the claims, or why the token is invalid. With `nonce` it must be an ID token of the
    /// client `audience`, which can have further audiences only if `azp` names that client.
    pub fn verify(
        self,
        keys: &KeySet,
        issuer: &str,
        audience: &str,
        nonce: Option<&str>,
    ) -> Result<Value, &'static str> {
        require(
            self.is_signed_by(keys),
            "no key of the issuer has signed it with an accepted alg",
        )?;
        let (Header { typ, cty, crit, .. }, claims) = (self.header, self.unverified_claims);
        let is_jwt = typ.is_none_or(|name| TOKEN_TYPES.contains(&&*name.to_ascii_lowercase()));
        require(
            is_jwt && cty.is_none() && crit.is_none(),
            "its typ, cty or crit is not supported",
        )?;
        require(claims["iss"] == issuer, "its iss is another issuer")?;
        require(claims["sub"].is_string(), "it has no sub")?;
        let audiences = list_items(&claims["aud"]);
        require(
            audiences.iter().any(|it| it == audience),
            "its aud lacks the configured audience",
        )?;
        let now = get_current_time() as f64 / 1000.0;
        require(
            claims["exp"].as_f64().is_some_and(|time| now < time),
            "its exp is absent or past",
        )?;
        let has_started = |time: f64| time <= now + MAX_CLOCK_OFFSET_SECONDS;
        let is_valid_now = claims.get("nbf").is_none_or(|it| it.as_f64().is_some_and(has_started));
        require(is_valid_now, "its nbf is in the future")?;
        if let Some(nonce) = nonce {
            let is_own = claims["nonce"].as_str().is_some_and(|it| is_same_secret(it, nonce));
            require(is_own, "it is of another sign-in")?;
            match claims.get("azp") {
                Some(party) => require(party == audience, "its azp is another client")?,
                None => require(
                    audiences.iter().all(|it| it == audience),
                    "it has another aud and no azp",
                )?,
            }
        }
        Ok(claims)
    }
}

/// Returns the items of a claim that is a list, or else the claim itself.
pub fn list_items(claim: &Value) -> &[Value] {
    claim.as_array().map_or(std::slice::from_ref(claim), Vec::as_slice)
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
    use serde_json::json;

    use super::*;

    fn merge_fields(mut value: Value, changes: &Value) -> Value {
        value.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        value
    }

    /// Returns an ID token and its key set, each part with the given changes.
    fn sign_token([header, claims, key]: &[Value; 3]) -> (String, KeySet) {
        let pair = Ed25519KeyPair::from_seed_unchecked(&[1; 32]).unwrap();
        let header = merge_fields(json!({ "alg": "EdDSA", "kid": "first" }), header);
        let claims = merge_fields(
            json!({ "iss": "issuer", "sub": "dana", "aud": "client", "exp": 1u64 << 40, "nonce": "nonce" }),
            claims,
        );
        let message =
            [header, claims].map(|it| BASE64_URL_SAFE_NO_PAD.encode(it.to_string())).join(".");
        let signature = BASE64_URL_SAFE_NO_PAD.encode(pair.sign(message.as_bytes()));
        let x = BASE64_URL_SAFE_NO_PAD.encode(pair.public_key());
        let key =
            merge_fields(json!({ "kty": "OKP", "crv": "Ed25519", "kid": "first", "x": x }), key);
        (
            format!("{message}.{signature}"),
            serde_json::from_value(json!({ "keys": [7, key] })).unwrap(),
        )
    }

    fn is_accepted(text: &str, keys: &KeySet) -> bool {
        Token::parse(text).and_then(|it| it.verify(keys, "issuer", "client", Some("nonce"))).is_ok()
    }

    #[test]
    fn each_field_is_checked() {
        let (header, claims, key) = (0, 1, 2);
        for (index, changes, expected) in [
            (header, json!({ "typ": "JWT", "kid": null }), true),
            (header, json!({ "typ": "logout+jwt" }), false),
            (header, json!({ "kid": "other" }), false),
            (header, json!({ "alg": "none" }), false),
            (header, json!({ "crit": ["b64"] }), false),
            (header, json!({ "cty": "JWT" }), false),
            (claims, json!({ "aud": ["client", "project"], "azp": "client", "amr": "pwd" }), true),
            (claims, json!({ "aud": ["client", "other"] }), false),
            (claims, json!({ "aud": ["client", "other"], "azp": "other" }), false),
            (claims, json!({ "aud": "other", "azp": "client" }), false),
            (claims, json!({ "aud": [] }), false),
            (claims, json!({ "iss": ["issuer"] }), false),
            (claims, json!({ "sub": null }), false),
            (claims, json!({ "exp": "never" }), false),
            (claims, json!({ "exp": 1 }), false),
            (claims, json!({ "nbf": 1u64 << 40 }), false),
            (claims, json!({ "nonce": null }), false),
            (key, json!({ "use": "jwt-svid" }), true),
            (key, json!({ "use": "x509-svid" }), false),
            (key, json!({ "use": "enc" }), false),
            (key, json!({ "alg": "RS256" }), false),
        ] {
            let mut parts = [json!({}), json!({}), json!({})];
            parts[index] = changes;
            let (text, keys) = sign_token(&parts);
            assert_eq!(is_accepted(&text, &keys), expected, "{}", parts[index]);
        }
    }

    #[test]
    fn no_changed_or_truncated_token_is_accepted() {
        let (text, keys) = sign_token(&[json!({}), json!({}), json!({})]);
        assert!(is_accepted(&text, &keys));
        for index in 0..text.len() {
            for replacement in ["", ".", "A", "=", "é"] {
                let changed = [&text[..index], replacement, &text[index + 1..]].concat();
                assert_eq!(is_accepted(&changed, &keys), changed == text, "{changed}");
            }
            assert!(!is_accepted(&text[..index], &keys));
        }
    }
}
