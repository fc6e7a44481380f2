//! The writes between two cursors, with which a client brings the pages of a listing to one commit.

use std::time::Instant;

use axum::Json;
use foldhash::HashSet;
use realmlog_client::{
    BodyStatus, DEFAULT_PAGE_ITEMS, EventQuery, RecordChange, RecordChangePage, RecordChangeQuery,
};
use realmlog_core::VerifiedBundle;
use realmlog_ledger::{SearchRange, StoredEntry};
use realmlog_protocol::{Action, CircleId, Cursor, Hold, RealmId, Record};
use utoipa_axum::routes;

use super::Routes;
use crate::access;
use crate::error::Result;
use crate::extract::{MAX_PAGE_BYTES, Path, Query, State};
use crate::read_pool::INDEXING_TIMEOUT;
use crate::reader::{Reader, RealmSource};
use crate::scan::find_start;
use crate::views::{RecordState, build_head};

/// The writes that one search has found.
struct ChangeSearch {
    changes: Vec<RecordChange>,
    /// The position of the last entry that it has read, or else its `after`.
    last_position: Option<Cursor>,
    is_complete: bool,
    has_erased_version: bool,
}

pub(super) fn list_routes() -> Routes {
    Routes::new().routes(routes!(list_record_changes))
}

/// Returns a page of the puts and deletions of a circle's records, in log order.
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
    fn read_record_changes(
        &self,
        bundle: &VerifiedBundle,
        circle: CircleId,
        prefix: &str,
        after: Option<Cursor>,
        through: Option<Cursor>,
    ) -> Result<Option<RecordChangePage>> {
        let read_head = || {
            self.read_state(|state| {
                Ok((
                    access::select_readable_circles(state, bundle, Some(circle))?,
                    build_head(state)?,
                ))
            })
        };
        let (circles, head) = read_head()?;
        let search = |after, through| self.search_changes(&circles, circle, prefix, after, through);
        let Some(first) = search(after, through)? else { return Ok(None) };
        let is_extended = first.has_erased_version;
        let mut page = RecordChangePage {
            head: if is_extended { read_head()?.1 } else { head },
            changes: first.changes,
            is_extended,
            next: first.last_position.filter(|_| is_extended || !first.is_complete),
        };
        if is_extended && first.is_complete {
            let Some(extension) = search(first.last_position, Some(page.head.get_cursor()))? else {
                return Ok(None);
            };
            // A client that ignores `is_extended` reads no further page beyond its `through`, so a
            // partial extension would leave it with part of a transaction.
            if extension.is_complete && !extension.has_erased_version {
                page.changes.extend(extension.changes);
                page.next = None;
            }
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
        after: Option<Cursor>,
        through: Option<Cursor>,
    ) -> Result<Option<ChangeSearch>> {
        let range = SearchRange {
            positions: find_start(after)?..find_start(through.max(after))?,
            is_descending: false,
            max_entries: DEFAULT_PAGE_ITEMS,
            max_bytes: MAX_PAGE_BYTES,
            deadline: Instant::now() + INDEXING_TIMEOUT,
        };
        let page = self.search_range(&range, circles, &EventQuery::default())?;
        let mut search = ChangeSearch {
            changes: Vec::new(),
            last_position: page.entries.last().map(|entry| entry.position).or(after),
            is_complete: page.is_complete,
            has_erased_version: false,
        };
        for entry in &page.entries {
            let Some(change) = self.build_record_change(entry)? else { continue };
            if let Some(record) = &change.record {
                if record.body_status == BodyStatus::Unavailable {
                    return Ok(None);
                } else if record.key.as_ref().is_some_and(|key| !key.starts_with(prefix)) {
                    continue;
                }
                search.has_erased_version |= self.is_erased_version(circle, record)?;
            }
            search.changes.push(change);
        }
        Ok(Some(search))
    }

    fn build_record_change(&self, entry: &StoredEntry) -> Result<Option<RecordChange>> {
        let event = &entry.entry.event;
        Ok(match (&event.action, event.body) {
            (&Action::RecordPut { key, hold_until, .. }, Some(body)) => {
                let holder = self.api.resolve_signer(&event.evidence_id)?.get_actor();
                let hold = hold_until.map(|until| Box::new(Hold { holder, until }));
                let record = Record { version: entry.position.to_record_version(), body, hold };
                // Policies and claims are known only for the current version.
                let current =
                    self.read_state(|state| Ok(RecordState::read(state, event.circle, key)))?;
                let current = current.filter(|current| current.record.version == record.version);
                let (protection, reservation, task) = Default::default();
                let state = current.unwrap_or(RecordState {
                    hashed_key: key,
                    record,
                    protection,
                    reservation,
                    task,
                });
                let record = Some(self.build_record_view(state, entry)?);
                Some(RecordChange { hashed_key: key, record })
            }
            (&Action::RecordDelete { key, .. }, _) => {
                Some(RecordChange { hashed_key: key, record: None })
            }
            _ => None,
        })
    }
}
