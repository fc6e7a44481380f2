//! Where the ledger lacks bodies, per circle.
//!
//! This is derived from each entry as it is indexed, also during the replay of a mirror's tail, and
//! saved with each checkpoint. No crash can therefore keep a commit and lose the fact that it lacks
//! a body.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use realmlog_core::RealmState;
use realmlog_protocol::{CircleId, Cursor, RealmId, decode, encode};
use realmlog_store::StoreError;

use crate::content::Content;
use crate::error::Result;
use crate::ledger::Ledger;
use crate::realm::Realm;
use crate::realm_reader::RealmReader;

/// The checkpoint's realm metadata that lists each incomplete circle and its first incomplete commit.
const METADATA_NAME: &str = "incomplete_circles";
/// Beyond these counts a circle's cursors are replaced by a range of the log to scan.
const MAX_CURSORS_PER_CIRCLE: usize = 8_192;
const MAX_CURSORS: usize = 1 << 19;

/// Every missing body of the circle is in `cursors` or in a commit of `scan_range`.
#[derive(Default)]
struct IncompleteCircle {
    scan_range: Range<u64>,
    cursors: BTreeSet<Cursor>,
}

impl IncompleteCircle {
    /// Returns `None` if the circle is complete.
    fn get_first_commit(&self) -> Option<u64> {
        self.scan_range.clone().next().or_else(|| Some(self.cursors.first()?.commit_number))
    }
}

#[derive(Default)]
pub(crate) struct MissingBodies {
    realms: HashMap<RealmId, HashMap<CircleId, IncompleteCircle>>,
    cursor_count: usize,
}

impl MissingBodies {
    /// `cursor` must follow all earlier ones of `realm`.
    pub fn insert_cursor(&mut self, realm: RealmId, circle: CircleId, cursor: Cursor) {
        let circle = self.realms.entry(realm).or_default().entry(circle).or_default();
        self.cursor_count += usize::from(circle.cursors.insert(cursor));
        if circle.cursors.len() > MAX_CURSORS_PER_CIRCLE || self.cursor_count > MAX_CURSORS {
            circle.scan_range = circle.get_first_commit().unwrap_or(0)..cursor.commit_number + 1;
            self.cursor_count -= std::mem::take(&mut circle.cursors).len();
        }
    }

    pub fn remove_cursor(&mut self, realm: &RealmId, cursor: Cursor) {
        self.update_circles(realm, |_, circle| _ = circle.cursors.remove(&cursor));
    }

    pub fn remove_realm(&mut self, realm: &RealmId) {
        self.update_circles(realm, |_, circle| *circle = IncompleteCircle::default());
    }

    /// Calls `shrink` for each circle of `realm`, and forgets those that are then complete.
    fn update_circles(
        &mut self,
        realm: &RealmId,
        shrink: impl Fn(&CircleId, &mut IncompleteCircle),
    ) {
        let Some(circles) = self.realms.get_mut(realm) else { return };
        circles.retain(|id, circle| {
            let previous_count = circle.cursors.len();
            shrink(id, circle);
            self.cursor_count -= previous_count - circle.cursors.len();
            circle.get_first_commit().is_some()
        });
        if circles.is_empty() {
            self.realms.remove(realm);
        }
    }

    /// Adds the incomplete circles to the `metadata` of a checkpoint.
    pub fn save_circles(&self, metadata: &mut BTreeMap<String, BTreeMap<RealmId, Bytes>>) {
        let values = self.realms.iter().map(|(realm, circles)| {
            let list =
                circles.iter().flat_map(|(id, circle)| Some(id).zip(circle.get_first_commit()));
            (*realm, encode(&list.collect::<Vec<_>>()).into())
        });
        metadata.insert(METADATA_NAME.to_owned(), values.collect());
    }
}

/// Differs between two copies of a realm, if it was dropped or the ledger was reset in between.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct RealmGeneration {
    ledger_epoch: u64,
    start_location: u64,
}

impl Content {
    /// Reverses [`MissingBodies::save_circles`], before the tail is replayed.
    pub fn load_missing_bodies(&self) -> Result<(), StoreError> {
        let values = self.state.lock().metadata.remove(METADATA_NAME);
        for (realm, value) in values.into_iter().flatten() {
            let list: Vec<(CircleId, u64)> = decode(&value).map_err(|error| {
                self.build_corruption_error(format!("{METADATA_NAME} of realm {realm}: {error}"))
            })?;
            let commit_count = self.inspect_realm(&realm, Realm::get_commit_count).unwrap_or(0);
            let realms = &mut self.missing_bodies.lock().realms;
            for (id, first_commit) in list.into_iter().filter(|(_, first)| *first < commit_count) {
                let circle = realms.entry(realm).or_default().entry(id).or_default();
                circle.scan_range = first_commit..commit_count;
            }
        }
        Ok(())
    }

    fn get_generation(&self, realm: &Realm) -> RealmGeneration {
        let ledger_epoch = self.changes.lock().cursor.epoch;
        RealmGeneration { ledger_epoch, start_location: realm.summary.view.start_location }
    }
}

/// The missing bodies of some circles of one realm.
#[derive(Debug)]
pub struct RepairPlan {
    /// The incomplete circles.
    pub circles: HashSet<CircleId>,
    /// The known positions of their missing bodies, in log order.
    pub cursors: Vec<Cursor>,
    /// The commits in which [`Ledger::list_missing_bodies`] finds all others. It may be empty.
    pub scan_range: Range<u64>,
    generation: RealmGeneration,
}

impl RepairPlan {
    /// Returns the smallest range of commits that covers `cursors` and `scan_range`.
    pub fn get_commit_range(&self) -> Range<u64> {
        let commits =
            self.cursors.iter().map(|cursor| cursor.commit_number..cursor.commit_number + 1);
        merge_ranges(commits.chain([self.scan_range.clone()]))
    }
}

fn merge_ranges(ranges: impl Iterator<Item = Range<u64>>) -> Range<u64> {
    ranges
        .filter(|range| !range.is_empty())
        .reduce(|left, right| left.start.min(right.start)..left.end.max(right.end))
        .unwrap_or_default()
}

impl Ledger {
    /// Returns `None` if every circle of `realm` for which `includes_circle` holds is complete.
    /// It gets the state as in [`Ledger::read_membership`].
    pub fn plan_body_repair(
        &self,
        realm: &RealmId,
        includes_circle: impl Fn(&RealmState, &CircleId) -> bool,
    ) -> Result<Option<RepairPlan>> {
        self.shared.read(|content| {
            if !content.missing_bodies.lock().realms.contains_key(realm) {
                return Ok(None);
            }
            content.read_membership(realm, |stored, state| {
                let generation = content.get_generation(stored);
                let missing = content.missing_bodies.lock();
                let circles = missing.realms.get(realm)?.iter();
                let (ids, circles): (HashSet<CircleId>, Vec<&IncompleteCircle>) =
                    circles.filter(|(id, _)| includes_circle(state, id)).unzip();
                let mut cursors: Vec<_> =
                    circles.iter().flat_map(|circle| &circle.cursors).copied().collect();
                cursors.sort_unstable();
                let scan_range =
                    merge_ranges(circles.iter().map(|circle| circle.scan_range.clone()));
                (!ids.is_empty()).then_some(RepairPlan {
                    circles: ids,
                    cursors,
                    scan_range,
                    generation,
                })
            })
        })
    }

    /// Returns those of `cursors` whose body is neither stored nor redacted, and forgets the others.
    pub fn filter_missing_bodies(
        &self,
        realm: &RealmId,
        cursors: &[Cursor],
    ) -> Result<Vec<Cursor>> {
        self.shared.read(|content| -> Result<_> {
            let check_cursor = |stored: &Realm, cursor: Cursor| {
                let mut reader = RealmReader::starting_at(content, stored, cursor.commit_number);
                if let Some(entry) = reader.read_entry(cursor)?
                    && reader.is_body_missing(&entry)?
                {
                    return Ok(Some(cursor));
                }
                content.missing_bodies.lock().remove_cursor(realm, cursor);
                Ok(None)
            };
            let results = cursors.iter().filter_map(|cursor| {
                content.inspect_realm(realm, |stored| check_cursor(stored, *cursor))?.transpose()
            });
            results.collect()
        })
    }

    /// Records that no body of the circles of `plan` is missing in its `scan_range` any more.
    pub fn finish_body_scan(&self, realm: &RealmId, plan: &RepairPlan) {
        let content = self.shared.lock_content();
        content.inspect_realm(realm, |stored| {
            if content.get_generation(stored) != plan.generation {
                return;
            }
            content.missing_bodies.lock().update_circles(realm, |id, circle| {
                if plan.circles.contains(id) && circle.scan_range.end <= plan.scan_range.end {
                    circle.scan_range = 0..0;
                }
            });
        });
    }
}
