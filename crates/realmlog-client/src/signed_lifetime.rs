//! Records a grant's lifetime in its `nonce`, where the issuer's signature covers it.
//!
//! A renewal keeps the lifetime, and cannot take it from the credential file, which the subject can
//! edit. The time from commit to expiry would drift by the issuer's clock offset at each renewal.

use std::time::Duration;

use realmlog_protocol::{Grant, Rejection, require};

const MARKER: &[u8; 4] = b"life";
const MAX_MILLISECONDS: u128 = (1 << 48) - 1;

/// Returns 4 marker bytes, the milliseconds in 6 big-endian bytes, and the last 6 bytes of `nonce`.
pub(crate) fn encode_lifetime(mut nonce: [u8; 16], lifetime: Duration) -> [u8; 16] {
    nonce[..4].copy_from_slice(MARKER);
    nonce[4..10].copy_from_slice(&lifetime.as_millis().min(MAX_MILLISECONDS).to_be_bytes()[10..]);
    nonce
}

/// Returns the lifetime that the issuer of `grant` has signed, or `None` if it has no expiry. Fails
/// if it has an expiry and no such lifetime.
pub fn require_signed_lifetime(grant: &Grant) -> Result<Option<Duration>, Rejection> {
    let lifetime = grant.expires_at.and(decode_lifetime(grant.nonce));
    require!(
        lifetime.is_some() || grant.expires_at.is_none(),
        InvalidRequest,
        "grant {} does not record its lifetime; renew it once with a lifetime, as with `realmlog grant renew --lifetime`",
        grant.compute_id()
    );
    Ok(lifetime)
}

pub(crate) fn decode_lifetime(nonce: [u8; 16]) -> Option<Duration> {
    let milliseconds = (u128::from_be_bytes(nonce) >> 48) & MAX_MILLISECONDS;
    nonce.starts_with(MARKER).then(|| Duration::from_millis(milliseconds as u64))
}
