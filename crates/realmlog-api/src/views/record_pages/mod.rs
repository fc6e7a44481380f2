//! Builds a page of a circle's records in key order.

mod indexer;
mod key_index;
mod key_ranges;
mod token;

use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Mutex, MutexGuard};
use realmlog_client::{BodyStatus, Head, RecordPage, RecordView};
use realmlog_core::VerifiedBundle;
use realmlog_ledger::LogId;
use realmlog_protocol::{CircleId, CircleSecret, EventId, RecordKey, require};

use self::indexer::{IndexStatus, Indexer};
use self::key_index::{KeyIndex, NextKey, SortKey};
use self::token::{PageStart, reject_erased_token};
use crate::error::{ApiError, Result};
use crate::extract::MAX_PAGE_BYTES;
use crate::read_pool::INDEXING_TIMEOUT;
use crate::reader::RealmSource;
use crate::views::index_cache::IndexCache;
use crate::views::{RecordState, build_head};

const MAX_INDEX_BYTES: usize = 256 << 20;
/// Keys that one attempt looks up under the realm's lock, which delays the realm's commits.
const MAX_LOOKUPS: usize = 1_024;

/// The key indexes of the recently listed circles.
pub(super) struct RecordIndexes(IndexCache<(LogId, CircleId), Indexer>);

impl Default for RecordIndexes {
    fn default() -> Self {
        Self(IndexCache::new(MAX_INDEX_BYTES))
    }
}

#[derive(Clone)]
pub(crate) struct RecordPageRequest {
    pub bundle: Arc<VerifiedBundle>,
    pub circle: CircleId,
    pub prefix: String,
    /// The `next` value of the previous page. The realm's genesis stands for the start.
    pub after: Option<EventId>,
    pub max_records: usize,
}

/// The records of a page as of `head`.
struct Selection {
    head: Head,
    records: Vec<(SortKey, RecordState)>,
    has_more: bool,
    /// The next record, if the selection has reached it.
    successor: Option<Box<(SortKey, RecordState)>>,
}

enum Attempt {
    Selected(Selection),
    Incomplete,
    WaitingForBody,
}

impl RealmSource<'_> {
    /// Returns `None` if a body that the page needs is in transit. While the circle is being
    /// indexed, the page is empty and its `next` repeats the request's position.
    pub fn read_record_page(&self, request: &RecordPageRequest) -> Result<Option<RecordPage>> {
        let (deadline, circle) = (Instant::now() + INDEXING_TIMEOUT, request.circle);
        self.read_state(|state| Ok(state.check_read(&request.bundle, &circle)?))?;
        let secret = match self.get_descriptor(circle)? {
            Err(BodyStatus::Unavailable) => return Ok(None),
            descriptor => descriptor.ok().map(|descriptor| descriptor.secret),
        };
        let token = request.after.filter(|token| token.0 != self.realm.0);
        let start = token.map(|token| self.resolve_token(circle, token)).transpose()?;
        let log_id = self.ledger.get_log_id(&self.realm);
        let cache_key = (log_id.ok_or_else(|| ApiError::from_lost_realm(&self.realm))?, circle);
        let cache = &self.api.views.record_indexes.0;
        let indexer = cache.get_or_insert(cache_key, Indexer::new(self, circle)?);
        while Instant::now() < deadline
            && let Some(mut guard) = indexer.try_lock_until(deadline)
        {
            let attempt = self.attempt_selection(&mut guard, request, secret, start.as_ref());
            cache.update_size(&cache_key, &mut guard);
            MutexGuard::unlock_fair(guard);
            match attempt? {
                Attempt::Selected(selection) => {
                    match self.build_record_page(circle, selection, &indexer)? {
                        None => {}
                        Some(mut page) if self.ledger.get_log_id(&self.realm) == log_id => {
                            self.verify_origins(&request.bundle, circle, &mut page.records);
                            return Ok(Some(page));
                        }
                        _ => return Err(ApiError::from_lost_realm(&self.realm)),
                    }
                }
                Attempt::Incomplete => {}
                Attempt::WaitingForBody => return Ok(None),
            }
        }
        let head = self.read_state(|state| {
            state.check_read(&request.bundle, &circle)?;
            build_head(state)
        })?;
        let next = request.after.unwrap_or(EventId(self.realm.0));
        Ok(Some(RecordPage {
            head,
            records: Vec::new(),
            next: Some(next),
            has_transactions: false,
        }))
    }

    /// Returns whether `view` lacks its value and is no longer current. Bodies are read after the
    /// state's lock is released, so a later commit may have erased it. The caller must read again.
    pub fn is_erased_version(&self, circle: CircleId, view: &RecordView) -> Result<bool> {
        Ok(matches!(view.body_status, BodyStatus::Redacted | BodyStatus::Gone)
            && self.find_record_version(circle, view.hashed_key)? != Some(view.version))
    }

    fn find_record_version(&self, circle: CircleId, key: RecordKey) -> Result<Option<u64>> {
        self.read_state(|state| {
            let record = state.get_circle(&circle).and_then(|circle| circle.records.get(&key));
            Ok(record.map(|record| record.version))
        })
    }

    fn attempt_selection(
        &self,
        indexer: &mut Indexer,
        request: &RecordPageRequest,
        secret: Option<CircleSecret>,
        start: Option<&PageStart>,
    ) -> Result<Attempt> {
        indexer.restart_if_outdated(self)?;
        let after = start.map(|start| &start.key);
        let commit_number = match indexer.advance_index(self, &request.prefix, after)? {
            IndexStatus::Current(commit_number) => commit_number,
            IndexStatus::Incomplete => return Ok(Attempt::Incomplete),
            IndexStatus::WaitingForBody => return Ok(Attempt::WaitingForBody),
        };
        let Some((keys, erased_versions)) = indexer.find_keys(&request.prefix, after) else {
            return Ok(Attempt::Incomplete);
        };
        self.read_state(|state| {
            state.check_read(&request.bundle, &request.circle)?;
            let head = build_head(state)?;
            if head.commit_number != commit_number {
                return Ok(Attempt::Incomplete);
            }
            let find_record = |key: &SortKey| {
                let hashed_key = match key {
                    SortKey::Text(text) => secret?.hash_record_key(text),
                    SortKey::Unknown(hashed_key) => *hashed_key,
                };
                let erased_version = erased_versions.get(&hashed_key);
                RecordState::read(state, request.circle, hashed_key).filter(|it| {
                    matches!(key, SortKey::Unknown(_)) || erased_version != Some(&it.record.version)
                })
            };
            if let Some(start) = start
                && !check_erased_start(keys, &request.prefix, start, find_record)?
            {
                return Ok(Attempt::Incomplete);
            }
            Ok(select_records(keys, request, start, head, find_record))
        })
    }

    /// Returns `None` after correcting the index, if a record has gained or lost its key, or if a
    /// selected version has since been replaced and erased.
    fn build_record_page(
        &self,
        circle: CircleId,
        Selection { head, records, has_more, successor }: Selection,
        indexer: &Mutex<Indexer>,
    ) -> Result<Option<RecordPage>> {
        let (indexed_keys, records): (Vec<_>, _) = records.into_iter().unzip();
        let (mut views, mut is_valid, mut last_put) = (Vec::new(), true, None);
        for (indexed_key, (view, entry)) in
            indexed_keys.into_iter().zip(self.build_record_views(records)?)
        {
            let hashed_key = view.hashed_key;
            require!(
                view.body_status != BodyStatus::Unavailable,
                ReplicaBehind,
                "this node is still fetching the body of event {}",
                entry.event_id
            );
            let key = SortKey::new(view.key.as_deref(), hashed_key);
            if key != indexed_key || self.is_erased_version(circle, &view)? {
                // The lock precedes the read, so that no later put is indexed in between.
                let keys = &mut indexer.lock().ranges;
                let current_key = self.read_current_key(circle, hashed_key)?;
                keys.remove_key(&indexed_key);
                current_key.iter().for_each(|key| keys.insert_key(key));
                is_valid = false;
            }
            last_put = Some((entry, view.key.is_some()));
            views.push(view);
        }
        let create_token = |(put, has_key)| {
            self.create_token(&put, has_key, successor.as_deref(), head.commit_number)
        };
        let next = last_put.filter(|_| has_more).map(create_token).transpose()?;
        let has_transactions = self.read_state(|state| {
            Ok(state.get_settings().is_some_and(|settings| settings.rules_version > 1))
        })?;
        Ok(is_valid.then_some(RecordPage { head, records: views, next, has_transactions }))
    }
}

/// Fails if a record may lie between the previous page's erased last key and `start`. None does if
/// the record before `start` is unchanged since that page. Returns `false` if it has to be called again.
fn check_erased_start(
    keys: &mut KeyIndex,
    prefix: &str,
    start: &PageStart,
    find_record: impl Fn(&SortKey) -> Option<RecordState>,
) -> Result<bool> {
    let Some(previous_commit) = start.previous_commit else { return Ok(true) };
    for _ in 0..MAX_LOOKUPS {
        match keys.find_previous_key(prefix, &start.key) {
            NextKey::End => return Ok(true),
            NextKey::Uncovered => return Err(reject_erased_token()),
            NextKey::Key(key) => match find_record(&key) {
                None => keys.remove_key(&key),
                Some(it) if it.get_position().commit_number <= previous_commit => return Ok(true),
                Some(_) => return Err(reject_erased_token()),
            },
        }
    }
    Ok(false)
}

/// Looks up the keys from `start`, and removes those of deleted records from the index.
fn select_records(
    keys: &mut KeyIndex,
    request: &RecordPageRequest,
    start: Option<&PageStart>,
    head: Head,
    find_record: impl Fn(&SortKey) -> Option<RecordState>,
) -> Attempt {
    let (mut records, mut byte_count) = (Vec::<(SortKey, _)>::new(), 0);
    let (after, mut successor) = (start.map(|start| &start.key), None);
    let mut included_key =
        start.filter(|start| start.previous_commit.is_some()).map(|start| start.key.clone());
    included_key
        .take_if(|key| matches!(key, SortKey::Text(text) if !text.starts_with(&request.prefix)));
    for _ in 0..MAX_LOOKUPS {
        let last_key = records.last().map(|(key, ..)| key).or(after);
        let find_next_key = || keys.find_next_key(&request.prefix, last_key);
        let key = match included_key.take().map_or_else(find_next_key, NextKey::Key) {
            NextKey::Key(key) => key,
            NextKey::Uncovered => break,
            NextKey::End => {
                return Attempt::Selected(Selection { head, records, has_more: false, successor });
            }
        };
        match find_record(&key) {
            None => keys.remove_key(&key),
            Some(record)
                if records.len() == request.max_records || byte_count >= MAX_PAGE_BYTES =>
            {
                successor = Some(Box::new((key, record)));
                break;
            }
            Some(state) => {
                byte_count += state.record.body.length as usize;
                records.push((key, state));
            }
        }
    }
    match records.is_empty() {
        true => Attempt::Incomplete,
        false => Attempt::Selected(Selection { head, records, has_more: true, successor }),
    }
}
