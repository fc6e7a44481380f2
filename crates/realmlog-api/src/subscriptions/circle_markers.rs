//! Tracks how far the stream of all realms has sent each circle of a realm, so that it can send the
//! **backlog** of a circle that the reader joins: the events that the stream passed while they were hidden.
//!
//! Clients keep this state as **markers**: cursors under the ids of [`derive_marker_id`].
//!
//! | Marker | Meaning |
//! |---|---|
//! | Of the root circle | The realm is tracked. It continues no earlier than the cursor, so a client may store a backlog's cursor as the realm's |
//! | `0.0` | The circle has been sent as far as the realm |
//! | Another cursor | The circle has been sent through that cursor |
//! | None, in a tracked realm | Nothing of the circle has been sent |

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use foldhash::HashSet;
use realmlog_client::derive_marker_id;
use realmlog_protocol::limits::MAX_ENTRIES_PER_COMMIT;
use realmlog_protocol::{CircleId, Cursor, Generation, RealmId};

use super::messages::render_message;

/// The marker of a circle that has been sent as far as its realm.
const CURRENT: Cursor = Cursor { commit_number: 0, entry_index: 0 };
/// The marker of a circle of which nothing has been sent. Only the root circle exists in commit 0.
pub(super) const UNSENT: Cursor = Cursor { commit_number: 0, entry_index: 1 };

/// One realm's markers, as the client has them once it has read all messages. Cursors are tokens.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct CircleMarkers(pub BTreeMap<RealmId, Cursor>);

/// The markers that one realm's streams have selected last. Streams that read the same circles and keep
/// up have equal ones.
#[derive(Default)]
pub(super) struct SharedMarkers(VecDeque<Weak<CircleMarkers>>);

impl SharedMarkers {
    const MAX_COUNT: usize = 32;

    /// Returns another stream's copy of `markers`, if there is one.
    pub fn share_markers(&mut self, markers: CircleMarkers) -> Arc<CircleMarkers> {
        self.0.iter().filter_map(Weak::upgrade).find(|it| **it == markers).unwrap_or_else(|| {
            let markers = Arc::new(markers);
            self.0.truncate(Self::MAX_COUNT - 1);
            self.0.push_front(Arc::downgrade(&markers));
            markers
        })
    }
}

/// Returns whether `token` is of another history than the `commit_count` commits of `generation`.
pub(super) fn is_lost_token(token: Cursor, generation: Generation, commit_count: u64) -> bool {
    let number = generation.decode_commit(token.commit_number);
    token > UNSENT && number.and_then(|it| generation.check_distance(it, commit_count)).is_err()
}

impl CircleMarkers {
    /// Moves each marker that a recovery has invalidated back to the last valid token, through which its
    /// circle has been sent. A client replaces the realm's cursor after `invalid_cursor`, and keeps these.
    pub fn replace_lost_tokens(&mut self, generation: Generation, commit_count: u64) {
        let last_token = Cursor {
            commit_number: generation.first_commit.saturating_sub(1),
            entry_index: MAX_ENTRIES_PER_COMMIT as u32 - 1,
        };
        let lost_markers =
            self.0.values_mut().filter(|it| is_lost_token(**it, generation, commit_count));
        lost_markers.for_each(|marker| *marker = last_token);
    }

    /// Returns the cursor with which a request's `after` continues.
    pub fn find_start(&self, realm: RealmId, after: Option<Cursor>) -> Option<Cursor> {
        let floor = self.0.get(&derive_marker_id(realm, realm.get_root_circle()));
        after.map(|after| floor.map_or(after, |floor| after.max(*floor)))
    }

    /// Returns the markers of a stream that has reached `position` and now selects `readable_circles`,
    /// and the circles that have a backlog.
    pub fn select_circles(
        &self,
        realm: RealmId,
        readable_circles: &HashSet<CircleId>,
        position: Option<Cursor>,
    ) -> (Self, Vec<CircleId>) {
        let root_id = derive_marker_id(realm, realm.get_root_circle());
        let position = position.unwrap_or_default().max(UNSENT);
        let default = if self.0.contains_key(&root_id) { UNSENT } else { CURRENT };
        let find_end = |marker| if marker == CURRENT { position } else { position.min(marker) };
        let mut markers =
            BTreeMap::from_iter(self.0.iter().map(|(id, marker)| (*id, find_end(*marker))));
        let mut backlog_circles = Vec::new();
        for &circle in readable_circles.iter().filter(|id| **id != realm.get_root_circle()) {
            let marker = markers.entry(derive_marker_id(realm, circle));
            match marker.or_insert(find_end(default)) {
                marker if *marker == position => *marker = CURRENT,
                _ => backlog_circles.push(circle),
            }
        }
        backlog_circles.sort_unstable();
        let floor = self.0.get(&root_id).copied().unwrap_or(CURRENT);
        markers.insert(root_id, if backlog_circles.is_empty() { floor } else { position });
        (Self(markers), backlog_circles)
    }

    /// Returns whether `circle` has a marker other than `0.0`.
    pub fn has_cursor(&self, realm: RealmId, circle: CircleId) -> bool {
        self.0.get(&derive_marker_id(realm, circle)).is_some_and(|marker| *marker != CURRENT)
    }

    /// Sets the marker of `circle` to `0.0`, and returns the message that tells the client.
    pub fn mark_current(&mut self, realm: RealmId, circle: CircleId) -> Bytes {
        let id = derive_marker_id(realm, circle);
        self.0.insert(id, CURRENT);
        render_message("markers", None, &BTreeMap::from([(id, CURRENT.to_string())]))
    }

    /// Returns the message that turns the client's markers into `next`, if they differ.
    pub fn render_change(&self, next: &Self) -> Option<Bytes> {
        let ids = self.0.keys().chain(next.0.keys());
        let changes: BTreeMap<_, _> = (ids.filter(|id| self.0.get(id) != next.0.get(id)))
            .map(|id| (id, next.0.get(id).map(Cursor::to_string)))
            .collect();
        (!changes.is_empty()).then(|| render_message("markers", None, &changes))
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::Hash;

    use super::*;

    const REALM: RealmId = RealmId(Hash([1; 32]));
    const CIRCLE: CircleId = CircleId(Hash([2; 32]));

    fn select(markers: &CircleMarkers, is_member: bool, position: &str) -> (CircleMarkers, bool) {
        let circles = [REALM.get_root_circle()].into_iter().chain(is_member.then_some(CIRCLE));
        let (next, backlog) =
            markers.select_circles(REALM, &circles.collect(), position.parse().ok());
        (next, backlog == [CIRCLE])
    }

    fn get_marker(markers: &CircleMarkers) -> String {
        markers.0[&derive_marker_id(REALM, CIRCLE)].to_string()
    }

    #[test]
    fn untracked_realm_has_no_backlog() {
        let (markers, has_backlog) = select(&CircleMarkers::default(), true, "9.0");
        assert_eq!((get_marker(&markers).as_str(), has_backlog), ("0.0", false));
    }

    #[test]
    fn new_circle_has_backlog_from_its_start() {
        let (markers, _) = select(&CircleMarkers::default(), false, "5.0");
        let (markers, has_backlog) = select(&markers, true, "9.0");
        assert_eq!((get_marker(&markers), has_backlog), (UNSENT.to_string(), true));
        assert_eq!(markers.find_start(REALM, "2.0".parse().ok()), "9.0".parse().ok());
        assert_eq!(markers.find_start(REALM, None), None);
    }

    #[test]
    fn lost_marker_returns_to_last_valid_token() {
        let generation = Generation { first_commit: 8, offset: 7_000_000_000 };
        let replace = |token: &str| {
            let id = derive_marker_id(REALM, CIRCLE);
            let mut markers = CircleMarkers(BTreeMap::from([(id, token.parse().unwrap())]));
            markers.replace_lost_tokens(generation, 20);
            get_marker(&markers)
        };
        for token in ["0.0", "0.1", "7.2", "7000000009.0"] {
            assert_eq!(replace(token), token);
        }
        for token in ["8.0", "6000000009.0", "8000000009.0"] {
            assert_eq!(replace(token), "7.4095");
        }
    }

    #[test]
    fn rejoined_circle_has_backlog_from_its_removal() {
        let (markers, _) = select(&CircleMarkers::default(), true, "3.0");
        let (markers, _) = select(&markers, false, "5.0");
        let (markers, _) = select(&markers, false, "7.0");
        assert!(!select(&markers, true, "5.0").1);
        assert!(!select(&markers, true, "").1);
        let (markers, has_backlog) = select(&markers, true, "9.0");
        assert_eq!((get_marker(&markers).as_str(), has_backlog), ("5.0", true));
    }
}
