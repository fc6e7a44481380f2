//! The ids under which the stream of all realms keeps a cursor for each circle, beside the realms' cursors.

use std::ops::{Range, RangeInclusive};

use realmlog_protocol::{CircleId, Hash, RealmId};

/// A marker's id has the first bytes of its realm's id, these zeros, and the first bytes of its circle's id.
const ZERO_BYTES: Range<usize> = 12..20;

/// Returns the id of the marker of `circle`.
pub fn derive_marker_id(realm: RealmId, circle: CircleId) -> RealmId {
    let mut id = [0; 32];
    id[..ZERO_BYTES.start].copy_from_slice(&realm.as_bytes()[..ZERO_BYTES.start]);
    id[ZERO_BYTES.end..].copy_from_slice(&circle.as_bytes()[..ZERO_BYTES.start]);
    RealmId(Hash(id))
}

/// Returns whether `id` names a marker instead of a realm.
pub fn is_marker_id(id: &RealmId) -> bool {
    let is_zero = |range: Range<usize>| id.as_bytes()[range].iter().all(|byte| *byte == 0);
    is_zero(ZERO_BYTES) && !is_zero(0..ZERO_BYTES.start) && !is_zero(ZERO_BYTES.end..32)
}

/// Returns the range of the ids of the markers of `realm`.
pub fn get_marker_ids(realm: RealmId) -> RangeInclusive<RealmId> {
    derive_marker_id(realm, CircleId::ZERO)..=derive_marker_id(realm, CircleId(Hash([0xff; 32])))
}
