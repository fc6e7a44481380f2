//! Remembers, per circle, where the mirror lacks bodies, whether or not it is entitled to them.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use realmlog_core::VerifiedCommit;
use realmlog_ledger::LedgerBatch;
use realmlog_protocol::{Body, CircleId, Cursor, RealmId, decode, encode};
use tokio::sync::Notify;

use super::{is_entitled_to_circle, list_entries};
use crate::context::Context;
use crate::error::Result;

/// The realm metadata that lists each incomplete circle and its first incomplete commit.
const METADATA_NAME: &str = "incomplete_circles";
/// Beyond these counts a circle's cursors are replaced by a range of the log to scan.
const MAX_CURSORS_PER_CIRCLE: usize = 8_192;
const MAX_CURSORS: usize = 1 << 19;

struct IncompleteCircle {
    first_commit: u64,
    /// Bodies from `first_commit` up to this commit may be missing without being in `cursors`.
    scan_end: u64,
    cursors: BTreeSet<Cursor>,
}

#[derive(Default)]
struct MissingState {
    realms: HashMap<RealmId, HashMap<CircleId, IncompleteCircle>>,
    cursor_count: usize,
}

#[derive(Default)]
pub(crate) struct MissingBodies {
    state: Mutex<MissingState>,
    /// The realms with a repair task, which is notified of new work.
    pub(super) repairs: Mutex<HashMap<RealmId, Arc<Notify>>>,
}

/// The missing bodies of one realm to which the own organization is entitled.
#[derive(Default)]
pub(super) struct RepairPlan {
    pub circles: HashSet<CircleId>,
    /// Sorted.
    pub cursors: Vec<Cursor>,
    /// Commits in which to look for further missing bodies of `circles`.
    pub scan_range: Option<std::ops::Range<u64>>,
}

/// Lists the entries that have a body which is not in `bodies`.
pub(crate) fn list_absent_bodies(
    commits: &[VerifiedCommit],
    bodies: &[Option<Body>],
) -> Vec<(CircleId, Cursor)> {
    let entries = commits.iter().flat_map(list_entries).zip(bodies);
    entries
        .filter(|((_, entry), body)| body.is_none() && entry.get_event().body.is_some())
        .map(|((cursor, entry), _)| {
            (entry.get_event().get_body_circle(entry.get_event_id()), cursor)
        })
        .collect()
}

impl MissingBodies {
    pub(super) fn remove_cursors(&self, realm: &RealmId, cursors: &BTreeSet<Cursor>) {
        let (Some(first), Some(last)) = (cursors.first(), cursors.last()) else { return };
        let state = &mut *self.state.lock();
        for circle in state.realms.get_mut(realm).into_iter().flat_map(HashMap::values_mut) {
            state.cursor_count -=
                circle.cursors.extract_if(first..=last, |cursor| cursors.contains(cursor)).count();
        }
    }
}

impl Context {
    /// Reads the incomplete circles from the mirror and starts the repairs that are due.
    pub fn load_missing_bodies(self: &Arc<Self>) {
        *self.missing_bodies.state.lock() = MissingState::default();
        for (realm, value) in self.ledgers.mirror.list_realm_metadata(METADATA_NAME) {
            let scan_end = self.get_next_number(&realm);
            let circles = decode::<Vec<(CircleId, u64)>>(&value).unwrap_or_default().into_iter();
            let circles = circles.map(|(id, first_commit)| {
                (id, IncompleteCircle { first_commit, scan_end, cursors: BTreeSet::new() })
            });
            self.missing_bodies.state.lock().realms.insert(realm, circles.collect());
            self.schedule_body_repair(realm);
        }
    }

    pub fn forget_missing_bodies(
        &self,
        batch: &mut LedgerBatch<'_>,
        realm: &RealmId,
    ) -> Result<()> {
        let mut state = self.missing_bodies.state.lock();
        let Some(circles) = state.realms.remove(realm) else { return Ok(()) };
        state.cursor_count -= circles.values().map(|circle| circle.cursors.len()).sum::<usize>();
        write_metadata(batch, realm, &HashMap::default())
    }

    /// Records those of `absent` whose commits were applied.
    pub fn record_absent_bodies(
        self: &Arc<Self>,
        batch: &mut LedgerBatch<'_>,
        realm: RealmId,
        mut absent: Vec<(CircleId, Cursor)>,
    ) -> Result<()> {
        if absent.is_empty() {
            return Ok(());
        }
        let next_number = self.get_next_number(&realm);
        absent.retain(|(_, cursor)| cursor.commit_number < next_number);
        let mut guard = self.missing_bodies.state.lock();
        let MissingState { realms, cursor_count } = &mut *guard;
        let circles = realms.entry(realm).or_default();
        let circle_count = circles.len();
        for (id, cursor) in &absent {
            let first_commit = cursor.commit_number;
            let circle = circles.entry(*id).or_insert(IncompleteCircle {
                first_commit,
                scan_end: 0,
                cursors: BTreeSet::new(),
            });
            *cursor_count += usize::from(circle.cursors.insert(*cursor));
            if circle.cursors.len() > MAX_CURSORS_PER_CIRCLE || *cursor_count > MAX_CURSORS {
                *cursor_count -= std::mem::take(&mut circle.cursors).len();
                circle.scan_end = next_number;
            }
        }
        if circles.len() != circle_count {
            write_metadata(batch, &realm, circles)?;
        }
        drop(guard);
        let is_entitled = self.ledgers.mirror.read_state(&realm, |state| {
            absent
                .iter()
                .any(|(circle, _)| is_entitled_to_circle(state, &self.organization, circle))
        });
        if is_entitled == Some(true) {
            self.schedule_body_repair(realm);
        }
        Ok(())
    }

    /// Returns `None` if no circle to which the own organization is entitled is incomplete.
    pub(super) fn plan_body_repair(&self, realm: &RealmId) -> Option<RepairPlan> {
        let mut ids: HashSet<_> =
            self.missing_bodies.state.lock().realms.get(realm)?.keys().copied().collect();
        self.ledgers.mirror.read_state(realm, |state| {
            ids.retain(|id| is_entitled_to_circle(state, &self.organization, id))
        })?;
        let state = self.missing_bodies.state.lock();
        let circles = state.realms.get(realm)?;
        let circles = ids.iter().filter_map(|id| circles.get(id));
        let mut cursors: Vec<_> =
            circles.clone().flat_map(|circle| &circle.cursors).copied().collect();
        cursors.sort_unstable();
        let ranges = circles
            .map(|circle| circle.first_commit..circle.scan_end)
            .filter(|range| !range.is_empty());
        let scan_range =
            ranges.reduce(|left, right| left.start.min(right.start)..left.end.max(right.end));
        (!ids.is_empty()).then_some(RepairPlan { circles: ids, cursors, scan_range })
    }

    /// Forgets the circles of `plan` that are complete, given that no body of theirs is missing
    /// before commit `scanned_end` unless it has a cursor.
    pub(super) fn finish_body_repair(
        &self,
        realm: &RealmId,
        plan: &RepairPlan,
        scanned_end: u64,
    ) -> Result<()> {
        let mut batch = self.ledgers.mirror.begin_batch();
        if let Some(circles) = self.missing_bodies.state.lock().realms.get_mut(realm) {
            let circle_count = circles.len();
            circles.retain(|id, circle| {
                if plan.circles.contains(id) && circle.scan_end <= scanned_end {
                    circle.scan_end = 0;
                }
                circle.scan_end > 0 || !circle.cursors.is_empty()
            });
            if circles.len() != circle_count {
                write_metadata(&mut batch, realm, circles)?;
            }
        }
        batch.finish()?;
        Ok(())
    }
}

fn write_metadata(
    batch: &mut LedgerBatch<'_>,
    realm: &RealmId,
    circles: &HashMap<CircleId, IncompleteCircle>,
) -> Result<()> {
    let list: Vec<_> = circles.iter().map(|(id, circle)| (*id, circle.first_commit)).collect();
    Ok(batch.set_realm_metadata(
        realm,
        METADATA_NAME,
        (!list.is_empty()).then(|| encode(&list).into()),
    )?)
}
