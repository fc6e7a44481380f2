//! The writes between two cursors, with which a client brings the pages of a listing to one commit.

use std::time::Instant;

use axum::Json;
use foldhash::{HashMap, HashSet};
use realmlog_client::{
    BodyStatus, DEFAULT_PAGE_ITEMS, EventQuery, RecordChange, RecordChangePage, RecordChangeQuery,
    RecordView,
};
use realmlog_core::VerifiedBundle;
use realmlog_ledger::{SearchPage, SearchRange, StoredEntry};
use realmlog_protocol::{
    Action, CircleId, Cursor, Event, Hold, Permission, RealmId, Record, RecordKey, TaskAttempt,
    TaskState,
};
use utoipa_axum::routes;

use super::Routes;
use crate::access;
use crate::error::{ApiError, Result};
use crate::extract::{MAX_PAGE_BYTES, Path, Query, State};
use crate::read_pool::INDEXING_TIMEOUT;
use crate::reader::{Reader, RealmSource};
use crate::scan::find_start;
use crate::views::{RecordState, TableSnapshot, build_head};

/// The writes that one search has found.
struct ChangeSearch {
    changes: Vec<RecordChange>,
    /// The position of the last entry that it has read, or else its `after`.
    last_position: Option<Cursor>,
    is_complete: bool,
    needs_extension: bool,
}

pub(super) fn list_routes() -> Routes {
    Routes::new().routes(routes!(list_record_changes))
}

/// Returns a page of the puts, deletions and claims of a circle's records, in log order.
#[utoipa::path(get, path = "/v1/realms/{realm}/circles/{circle}/record-changes",
    params(("realm" = String, Path), ("circle" = String, Path), RecordChangeQuery),
    responses((status = OK, body = RecordChangePage)))]
async fn list_record_changes(
    state: State,
    reader: Reader,
    Path((realm, circle)): Path<(RealmId, CircleId)>,
    Query(RecordChangeQuery { prefix, after, through, .. }): Query<RecordChangeQuery>,
) -> Result<Json<RecordChangePage>> {
    find_start(Some(after)).and(find_start(Some(through)))?;
    let (bundle, prefix) = (reader.bundle.clone(), prefix.unwrap_or_default());
    let read = move |source: &RealmSource<'_>, query: EventQuery| {
        let last = query.min_commit.map(|commit_number| Cursor { commit_number, ..through });
        source.read_record_changes(&bundle, circle, &prefix, query.after, last)
    };
    let (after, min_commit) = (Some(after), Some(through.commit_number));
    reader
        .read_page(&state, realm, EventQuery { after, min_commit, ..EventQuery::default() }, read)
        .await
}

impl RealmSource<'_> {
    /// Returns `None` if a body is in transit. No state can be rebuilt from an erased value that has
    /// been replaced, so such a value extends the range to the head, which covers its replacement.
    /// So does a record for which [`has_replaced_state`] may hold, unless the node has kept the
    /// policies and claims of the range's last commit. It keeps those of an extension's.
    fn read_record_changes(
        &self,
        bundle: &VerifiedBundle,
        circle: CircleId,
        prefix: &str,
        after: Option<Cursor>,
        through: Option<Cursor>,
    ) -> Result<Option<RecordChangePage>> {
        let log_id = self.ledger.get_log_id(&self.realm);
        let log_id = log_id.ok_or_else(|| ApiError::from_lost_realm(&self.realm))?;
        let kept_tables = through.and_then(|through| {
            let tables = self.find_table_snapshot(through.commit_number);
            tables.filter(|tables| tables.head.get_cursor() <= through)
        });
        let mut tables = kept_tables.map_or_else(|| self.create_table_snapshot(), Ok)?;
        let (circles, head) = self.read_state(|state| {
            Ok((access::select_readable_circles(state, bundle, Some(circle))?, build_head(state)?))
        })?;
        let search = |tables: &TableSnapshot, after, through| {
            self.search_changes(&circles, circle, prefix, tables, after, through)
        };
        let Some(first) = search(&tables, after, through)? else { return Ok(None) };
        let has_records = first.changes.iter().any(|change| change.record.is_some());
        let is_extended = first.needs_extension
            || (has_records && {
                let later =
                    self.search_entries(&circles, through, Some(tables.head.get_cursor()))?;
                !later.is_complete || has_replaced_state(&first.changes, &later.entries)
            });
        if first.needs_extension {
            // The replacement of the erased value can be newer than `tables`.
            tables = self.create_table_snapshot()?;
        }
        let mut page = RecordChangePage {
            head: if is_extended { tables.head } else { head },
            changes: first.changes,
            is_extended,
            next: first.last_position.filter(|_| is_extended || !first.is_complete),
        };
        if is_extended && first.is_complete {
            let Some(extension) =
                search(&tables, first.last_position, Some(page.head.get_cursor()))?
            else {
                return Ok(None);
            };
            // A client that ignores `is_extended` reads no further page beyond its `through`, so a
            // partial extension would leave it with part of a transaction.
            if extension.is_complete && !extension.needs_extension {
                page.changes.extend(extension.changes);
                page.next = None;
            }
        }
        if page.next.is_some() && (is_extended || through >= Some(tables.head.get_cursor())) {
            self.keep_table_snapshot(log_id, tables);
        }
        self.verify_origins(bundle, circle, page.changes.iter_mut().flat_map(|it| &mut it.record));
        Ok(Some(page))
    }

    /// Returns `None` if a body is in transit.
    fn search_changes(
        &self,
        circles: &HashSet<CircleId>,
        circle: CircleId,
        prefix: &str,
        tables: &TableSnapshot,
        after: Option<Cursor>,
        through: Option<Cursor>,
    ) -> Result<Option<ChangeSearch>> {
        let page = self.search_entries(circles, after, through)?;
        let mut search = ChangeSearch {
            changes: Vec::new(),
            last_position: page.entries.last().map(|entry| entry.position).or(after),
            is_complete: page.is_complete,
            needs_extension: false,
        };
        let last_positions = HashMap::from_iter(page.entries.iter().filter_map(|entry| {
            Some((find_changed_key(&entry.entry.event.action)?, entry.position))
        }));
        let (mut last_attempts, mut task_byte_count) = (HashSet::default(), 0);
        for entry in &page.entries {
            let action = &entry.entry.event.action;
            let Some(hashed_key) = find_changed_key(action) else { continue };
            if let Action::TaskClaim { is_last_attempt: true, .. } = action {
                last_attempts.extend(action.get_expected_version());
            }
            // A `task.*` action needs a read of its value, which a later change makes unnecessary.
            if action.get_task().is_some()
                && last_positions.get(&hashed_key) != Some(&entry.position)
            {
                continue;
            }
            let record = self.build_changed_record(hashed_key, entry, tables, &last_attempts)?;
            if let Some(record) = &record {
                if record.body_status == BodyStatus::Unavailable {
                    return Ok(None);
                } else if record.key.as_ref().is_some_and(|key| !key.starts_with(prefix)) {
                    continue;
                }
                search.needs_extension |= self.is_erased_version(circle, record)?;
                task_byte_count += record.task.map_or(0, |_| record.body_digest.length as usize);
            }
            search.changes.push(RecordChange { hashed_key, record });
            if task_byte_count > MAX_PAGE_BYTES {
                search.is_complete &= search.last_position == Some(entry.position);
                search.last_position = Some(entry.position);
                break;
            }
        }
        Ok(Some(search))
    }

    fn search_entries(
        &self,
        circles: &HashSet<CircleId>,
        after: Option<Cursor>,
        through: Option<Cursor>,
    ) -> Result<SearchPage> {
        let range = SearchRange {
            positions: find_start(after)?..find_start(through.max(after))?,
            is_descending: false,
            max_entries: DEFAULT_PAGE_ITEMS,
            max_bytes: MAX_PAGE_BYTES,
            deadline: Instant::now() + INDEXING_TIMEOUT,
        };
        let mut page = SearchPage { entries: Vec::new(), is_complete: true };
        let mut end = range.positions.end;
        // The index has claims and policies under `read`, which a search omits by default.
        for action in [None, Some(Permission::Read)] {
            let range = SearchRange { positions: range.positions.start..end, ..range };
            let query = EventQuery { action, ..EventQuery::default() };
            let SearchPage { entries, is_complete } = self.search_range(&range, circles, &query)?;
            if !is_complete {
                end = find_start(entries.last().map(|entry| entry.position).or(after))?;
                page.is_complete = false;
            }
            page.entries.extend(entries);
        }
        page.entries.retain(|entry| entry.position < end);
        page.entries.sort_unstable_by_key(|entry| entry.position);
        Ok(page)
    }

    /// Returns the record that `entry` has left, or `None` for a deletion. `last_attempts` has the
    /// versions whose last attempt the search has read. The policies and any other last attempt are
    /// those of `tables`, which is exact unless a later entry up to its head changes the record.
    fn build_changed_record(
        &self,
        hashed_key: RecordKey,
        entry: &StoredEntry,
        tables: &TableSnapshot,
        last_attempts: &HashSet<u64>,
    ) -> Result<Option<RecordView>> {
        let Event { circle, action, evidence_id, .. } = &*entry.entry.event;
        if matches!(action, Action::RecordDelete { .. }) {
            return Ok(None);
        }
        let task_version = action.get_task().and(action.get_expected_version());
        let earlier_puts = match task_version.map(Cursor::from_record_version) {
            Some(position) => self.ledger.read_entries(&self.realm, &[position], usize::MAX)?,
            None => Vec::new(),
        };
        let put = task_version.map_or(Some(entry), |_| earlier_puts.first());
        let put = put.and_then(|put| Some((put, put.entry.event.body?)));
        let (put, body) = put.ok_or_else(|| ApiError::from_lost_realm(&self.realm))?;
        let (hold_until, available_at) = match *action {
            Action::TaskRelease { available_at, .. } => (None, available_at),
            _ => (action.get_hold_end(), 0),
        };
        let holder = self.api.resolve_signer(evidence_id)?.get_actor();
        let hold = hold_until.map(|until| Box::new(Hold { holder, until }));
        let version = put.position.to_record_version();
        let key = (*circle, hashed_key);
        let task = action.get_task().map(|&TaskAttempt { attempt, .. }| {
            let is_last = |task: &TaskState| task.attempt_count == attempt && task.is_last_attempt;
            let is_last_attempt =
                last_attempts.contains(&version) || tables.tasks.get(&key).is_some_and(is_last);
            TaskState { attempt_count: attempt, is_last_attempt, available_at }
        });
        let record_state = RecordState {
            hashed_key,
            record: Record { version, body, hold },
            protection: tables.protections.get(&key).cloned(),
            reservation: tables.reservations.get(&key).cloned(),
            task,
        };
        self.build_record_view(record_state, put).map(Some)
    }
}

fn find_changed_key(action: &Action) -> Option<RecordKey> {
    match *action {
        Action::RecordPut { key, .. } | Action::RecordDelete { key, .. } => Some(key),
        _ => action.get_task().map(|task| task.key),
    }
}

/// Returns whether `later_entries` have replaced state from which a record of `changes` was built:
/// its policies, or its `is_last_attempt`. A reservation changes only after a deletion.
fn has_replaced_state(changes: &[RecordChange], later_entries: &[StoredEntry]) -> bool {
    let records = HashMap::from_iter(changes.iter().map(|it| (it.hashed_key, it.record.as_ref())));
    let find_record = |key| records.get(&key).copied().flatten();
    later_entries.iter().any(|entry| match entry.entry.event.action {
        Action::RecordDelete { key, .. } | Action::RecordProtect { key, .. } => {
            find_record(key).is_some()
        }
        Action::RecordPut { key, .. } => find_record(key).is_some_and(|it| it.task.is_some()),
        _ => false,
    })
}
