//! The shape of a relay tree, and which members are preferred as its relays.

use std::cmp::Reverse;
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use realmlog_protocol::{OrganizationId, RealmId};

/// Returns the fewest copies per sender that reach `member_count` members in `level_count` hops.
pub(super) fn compute_fan_out(member_count: usize, level_count: u32) -> usize {
    let count_reached = |fan_out: usize| (1..=level_count).map(|level| fan_out.pow(level)).sum();
    (1..member_count).find(|fan_out| member_count <= count_reached(*fan_out)).unwrap_or(1)
}

/// Returns, for each relay of a tree, the index of the relay that serves it, or `None` for the station.
pub(super) fn list_parents(member_count: usize, fan_out: usize) -> Vec<Option<usize>> {
    let relay_count = member_count.div_ceil(fan_out).saturating_sub(1).max(fan_out);
    let find_parent = |index: usize| (index >= fan_out).then_some(index % fan_out);
    (0..relay_count.min(member_count)).map(find_parent).collect()
}

/// Orders organizations, each with its number of members in `realm`, from the best relay to the worst.
///
/// The station sends a circle's body itself to each target whose relay is outside that circle, so the
/// largest quarter comes first, in an order that differs per realm. The largest 3% come last, because
/// their gateways have the most traffic of their own.
pub(in crate::publisher) fn order_by_preference(
    realm: &RealmId,
    mut member_counts: Vec<(OrganizationId, u32)>,
) -> Vec<OrganizationId> {
    let hash = |id: &OrganizationId| FixedState::default().hash_one((realm, id));
    member_counts.sort_by_cached_key(|(id, count)| (Reverse(*count), hash(id)));
    let mut ids = Vec::from_iter(member_counts.into_iter().map(|(id, _)| id));
    let count = ids.len();
    ids.rotate_left(count / 32);
    ids[..count / 4].sort_by_cached_key(hash);
    ids
}
