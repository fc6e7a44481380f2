//! Where the ledger lacks bodies, per circle.
//!
//! This is derived from each entry as it is indexed, also during the replay of a mirror's tail, and
//! saved with each checkpoint. No crash can therefore keep a commit and lose the fact that it lacks
//! a body.
//!
//! A missing body is *in transit* until its circle is marked through its commit, and *gone* after.

use std::collections::{BTreeMap, BTreeSet, btree_set};
use std::ops::Range;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use realmlog_core::RealmState;
use realmlog_protocol::{CircleId, Cursor, RealmId, decode, encode};
use realmlog_store::StoreError;

use crate::batch::LedgerBatch;
use crate::content::Content;
use crate::error::Result;
use crate::ledger::Ledger;
use crate::realm::Realm;
use crate::realm_reader::RealmReader;
use crate::side_record::SideRecord;

/// The checkpoint's realm metadata that lists each incomplete circle and its first incomplete commit.
pub(crate) const METADATA_NAME: &str = "incomplete_circles";
/// The same for [`IncompleteCircle::gone_end`].
pub(crate) const GONE_METADATA_NAME: &str = "gone_bodies";
/// Beyond these counts a circle's cursors are replaced by a range of the log to scan.
const MAX_CURSORS_PER_CIRCLE: usize = 8_192;
const MAX_CURSORS: usize = 1 << 19;

/// Every missing body of the circle is in `cursors` or in a commit of `scan_range`.
#[derive(Default)]
struct IncompleteCircle {
    scan_range: Range<u64>,
    cursors: BTreeSet<Cursor>,
    /// The missing bodies of the commits before this one are gone.
    gone_end: u64,
}

impl IncompleteCircle {
    /// Returns `None` if the circle is complete.
    fn get_first_commit(&self) -> Option<u64> {
        self.scan_range.clone().next().or_else(|| Some(self.cursors.first()?.commit_number))
    }

    /// Returns the part of `cursors` and of `scan_range` that is in `scope`.
    fn select_positions(&self, scope: RepairScope) -> (btree_set::Range<'_, Cursor>, Range<u64>) {
        let commit_number = if scope == RepairScope::All { 0 } else { self.gone_end };
        let cursors = self.cursors.range(Cursor { commit_number, entry_index: 0 }..);
        (cursors, self.scan_range.start.max(commit_number)..self.scan_range.end)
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

    pub fn get_gone_end(&self, realm: &RealmId, circle: &CircleId) -> u64 {
        let circle = self.realms.get(realm).and_then(|circles| circles.get(circle));
        circle.map_or(0, |circle| circle.gone_end)
    }

    pub fn mark_gone(&mut self, realm: &RealmId, ids: &[CircleId], commit_count: u64) {
        let Some(circles) = self.realms.get_mut(realm) else { return };
        for id in ids {
            if let Some(circle) = circles.get_mut(id) {
                circle.gone_end = circle.gone_end.max(commit_count);
            }
        }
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
        let encode_circles = |get_number: fn(&IncompleteCircle) -> Option<u64>| {
            let values = self.realms.iter().filter_map(|(realm, circles)| {
                let list = circles.iter().flat_map(|(id, circle)| Some(id).zip(get_number(circle)));
                let list: Vec<_> = list.collect();
                (!list.is_empty()).then(|| (*realm, encode(&list).into()))
            });
            values.collect()
        };
        let get_gone_end = |circle: &IncompleteCircle| Some(circle.gone_end).filter(|end| *end > 0);
        metadata
            .insert(METADATA_NAME.to_owned(), encode_circles(IncompleteCircle::get_first_commit));
        metadata.insert(GONE_METADATA_NAME.to_owned(), encode_circles(get_gone_end));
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
        for (realm, id, first_commit) in self.take_saved_circles(METADATA_NAME)? {
            let commit_count = self.inspect_realm(&realm, Realm::get_commit_count).unwrap_or(0);
            if first_commit < commit_count {
                let realms = &mut self.missing_bodies.lock().realms;
                let circle = realms.entry(realm).or_default().entry(id).or_default();
                circle.scan_range = first_commit..commit_count;
            }
        }
        for (realm, id, gone_end) in self.take_saved_circles(GONE_METADATA_NAME)? {
            self.missing_bodies.lock().mark_gone(&realm, &[id], gone_end);
        }
        Ok(())
    }

    fn take_saved_circles(&self, name: &str) -> Result<Vec<(RealmId, CircleId, u64)>, StoreError> {
        let (values, mut circles) = (self.state.lock().metadata.remove(name), Vec::new());
        for (realm, value) in values.into_iter().flatten() {
            let list: Vec<(CircleId, u64)> = decode(&value).map_err(|error| {
                self.build_corruption_error(format!("{name} of realm {realm}: {error}"))
            })?;
            circles.extend(list.into_iter().map(|(id, number)| (realm, id, number)));
        }
        Ok(circles)
    }

    fn get_generation(&self, realm: &Realm) -> RealmGeneration {
        let ledger_epoch = self.changes.lock().cursor.epoch;
        RealmGeneration { ledger_epoch, start_location: realm.summary.view.start_location }
    }
}

/// Which missing bodies a [`RepairPlan`] covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepairScope {
    /// Those that are not marked as gone.
    InTransit,
    /// Also those that are.
    All,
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
    /// The realm's commits when the plan was made.
    pub commit_count: u64,
    scope: RepairScope,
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
    /// Returns `None` if no circle of `realm` for which `includes_circle` holds lacks a body in
    /// `scope`. It gets the state as in [`Ledger::read_membership`].
    pub fn plan_body_repair(
        &self,
        realm: &RealmId,
        scope: RepairScope,
        includes_circle: impl Fn(&RealmState, &CircleId) -> bool,
    ) -> Result<Option<RepairPlan>> {
        self.shared.read(|content| {
            if !content.missing_bodies.lock().realms.contains_key(realm) {
                return Ok(None);
            }
            content.read_partial_state(realm, false, |stored, state| {
                let mut plan = RepairPlan {
                    circles: HashSet::default(),
                    cursors: Vec::new(),
                    scan_range: 0..0,
                    commit_count: stored.get_commit_count(),
                    scope,
                    generation: content.get_generation(stored),
                };
                for (id, circle) in content.missing_bodies.lock().realms.get(realm)? {
                    let (cursors, range) = circle.select_positions(scope);
                    if (cursors.clone().next().is_some() || !range.is_empty())
                        && includes_circle(state, id)
                    {
                        plan.circles.insert(*id);
                        plan.cursors.extend(cursors);
                        plan.scan_range = merge_ranges([plan.scan_range, range].into_iter());
                    }
                }
                plan.cursors.sort_unstable();
                (!plan.circles.is_empty()).then_some(plan)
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
                if let Some(entry) =
                    realmlog_store::filter_local(reader.read_entry(cursor))?.flatten()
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
                    // The commits that the plan left out stay in the range.
                    circle.scan_range.end =
                        circle.select_positions(plan.scope).1.start.min(circle.scan_range.end);
                }
            });
        });
    }
}

impl LedgerBatch<'_> {
    /// Marks the bodies of `plan` that are still missing as gone.
    pub fn mark_bodies_gone(&mut self, realm: &RealmId, plan: &RepairPlan) -> Result<()> {
        self.needs_flush = true;
        self.ledger.shared.write(|content| {
            content.inspect_realm(realm, |stored| {
                if content.get_generation(stored) == plan.generation {
                    content.write_side_record(SideRecord::GoneBodies {
                        realm: *realm,
                        circles: plan.circles.iter().copied().collect(),
                        commit_count: plan.commit_count,
                    });
                }
            });
            Ok(())
        })
    }
}
