//! The writes between two cursors, with which a client brings the pages of a listing to one commit.

use std::time::Instant;

use axum::Json;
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

/// One page covers the requested range and its first extension.
const MAX_SEARCHES: usize = 2;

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
        mut after: Option<Cursor>,
        mut through: Option<Cursor>,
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
        let mut page =
            RecordChangePage { head, changes: Vec::new(), is_extended: false, next: None };
        for _ in 0..MAX_SEARCHES {
            let range = SearchRange {
                positions: find_start(after)?..find_start(through.max(after))?,
                is_descending: false,
                max_entries: DEFAULT_PAGE_ITEMS,
                max_bytes: MAX_PAGE_BYTES,
                deadline: Instant::now() + INDEXING_TIMEOUT,
            };
            let search = self.search_range(&range, &circles, &EventQuery::default())?;
            let mut has_erased_version = false;
            for entry in &search.entries {
                let Some(change) = self.build_record_change(entry)? else { continue };
                if let Some(record) = &change.record {
                    if record.body_status == BodyStatus::Unavailable {
                        return Ok(None);
                    } else if record.key.as_ref().is_some_and(|key| !key.starts_with(prefix)) {
                        continue;
                    }
                    has_erased_version |= self.is_erased_version(circle, record)?;
                }
                page.changes.push(change);
            }
            after = search.entries.last().map(|entry| entry.position).or(after);
            page.next = after.filter(|_| has_erased_version || !search.is_complete);
            if has_erased_version {
                (page.head, page.is_extended) = (read_head()?.1, true);
                through = Some(page.head.get_cursor());
            }
            if !(has_erased_version && search.is_complete) {
                break;
            }
        }
        self.verify_origins(bundle, circle, page.changes.iter_mut().flat_map(|it| &mut it.record));
        Ok(Some(page))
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
