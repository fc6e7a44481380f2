//! Authorization of signed events with biscuit-auth, where every token is already verified and cached.
//!
//! A token has an authority block and two attenuation blocks, the last of which binds the signer.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use biscuit_auth::macros::{authorizer, biscuit, block};
use biscuit_auth::{AuthorizerLimits, Biscuit, KeyPair};
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};

use crate::check_rate::measure_rate;
use crate::generate_body;

const TOKEN_COUNT: i64 = 1000;
const EVENT_COUNT: usize = 10_000;
const REVOKED_COUNT: usize = 1000;

#[derive(Clone)]
struct Event {
    token: Vec<u8>,
    circle: &'static str,
    body: String,
    signature: Signature,
}

struct Checker {
    verified_tokens: HashMap<Vec<u8>, (Biscuit, VerifyingKey)>,
    revoked_ids: HashSet<Vec<u8>>,
}

pub fn measure_check(seconds: f64) -> Result<serde_json::Value> {
    let root = KeyPair::new();
    let revoked_ids = (0..REVOKED_COUNT).map(|_| rand::random::<[u8; 64]>().to_vec()).collect();
    let mut checker = Checker { verified_tokens: HashMap::new(), revoked_ids };
    let mut agents = Vec::new();
    for person in 0..TOKEN_COUNT {
        let key = SigningKey::from_bytes(&rand::random());
        let token = build_token(&root, person, &key.verifying_key())?;
        checker
            .verified_tokens
            .insert(token.clone(), (Biscuit::from(&token, root.public())?, key.verifying_key()));
        agents.push((token, key));
    }
    let build_event = |_| {
        let ((token, key), body) = (&agents[rand::random_range(0..agents.len())], generate_body());
        Event {
            token: token.clone(),
            circle: "planning",
            signature: key.sign(body.as_bytes()),
            body,
        }
    };
    let events: Vec<_> = (0..EVENT_COUNT).map(build_event).collect();
    for (defect, event) in [
        ("a circle outside its token", Event { circle: "finance", ..events[0].clone() }),
        ("a changed body", Event { body: generate_body(), ..events[0].clone() }),
    ] {
        ensure!(checker.check_event(&event).is_err(), "Biscuit accepted an event with {defect}");
    }
    measure_rate(&events, seconds, |event| checker.check_event(event))
}

fn build_token(root: &KeyPair, person: i64, agent_key: &VerifyingKey) -> Result<Vec<u8>> {
    let expiry = SystemTime::now() + Duration::from_secs(86_400);
    let signer = agent_key.as_bytes().to_vec();
    let authority = biscuit!(
        r#"organization("acme"); person({person}); right("main", "post"); right("main", "read");"#
    );
    let person_block =
        block!(r#"check if realm("main"), operation("post"), time($time), $time < {expiry};"#);
    let agent_block = block!(r#"check if circle("planning"), signer({signer});"#);
    Ok(authority.build(root)?.append(person_block)?.append(agent_block)?.to_vec()?)
}

impl Checker {
    /// The measured operation.
    fn check_event(&self, event: &Event) -> Result<()> {
        let (token, key) =
            self.verified_tokens.get(&event.token).context("the token is not cached")?;
        let is_revoked =
            token.revocation_identifiers().iter().any(|id| self.revoked_ids.contains(id));
        ensure!(!is_revoked, "the token is revoked");
        let builder = authorizer!(
            r#"realm("main"); operation("post"); circle({circle}); signer({signer}); time({now});
            allow if realm($realm), operation($operation), right($realm, $operation);"#,
            circle = event.circle,
            signer = key.as_bytes().to_vec(),
            now = SystemTime::now(),
        );
        // The default limit of 1 ms fails whenever the thread is preempted.
        let limits = AuthorizerLimits { max_time: Duration::from_secs(10), ..Default::default() };
        builder.set_limits(limits).build(token)?.authorize()?;
        Ok(key.verify_strict(event.body.as_bytes(), &event.signature)?)
    }
}
