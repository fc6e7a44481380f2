//! Keeps the ages of messages when a realm moves between the two ledgers of a node.
//!
//! A ledger counts a body's age from its own storage of it. The ages in a dropped copy are therefore
//! saved in the mirror, by position, and the remaining copy's bodies are erased one by one when due.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use foldhash::HashMap;
use realmlog_protocol::{CircleId, Cursor, RealmId, Timestamp, decode, encode};
use realmlog_store::{BodyLog, StoreError, filter_local};

use crate::batch::LedgerBatch;
use crate::commit_record::select_body_log;
use crate::content::Content;
use crate::error::Result;
use crate::ledger::Ledger;
use crate::ledgers::Ledgers;
use crate::realm::Realm;
use crate::realm_reader::{LocatedEntry, RealmReader};

/// The mirror's realm metadata that lists [`AgeRange`]s, oldest first.
const AGES_METADATA_NAME: &str = "inherited_ages";
/// The realm metadata with the last position that [`LedgerBatch::expire_messages`] has been given.
pub(crate) const EXPIRY_METADATA_NAME: &str = "last_expired_message";
/// Bounds a realm's list to 1 MiB. The younger messages expire by their ledger's own ages.
const MAX_AGE_RANGES: usize = 1 << 14;

/// The time by which a dropped copy of a realm had stored each of its message bodies.
pub(crate) type StorageTimes = BTreeMap<Cursor, Timestamp>;

/// Says that the node had stored every message of `circle` from `first` through `last` by `time`.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct AgeRange {
    circle: CircleId,
    first: Cursor,
    last: Cursor,
    time: Timestamp,
}

fn encode_age_ranges(ranges: &[AgeRange]) -> Option<Bytes> {
    (!ranges.is_empty()).then(|| encode(&ranges).into())
}

fn is_message(entry: &LocatedEntry) -> bool {
    select_body_log(&entry.stored.entry.event) == BodyLog::Messages
}

impl Ledgers {
    /// Saves the ages of the copies that have been erased since the last call. Returns the realms
    /// that have saved ages. Blocks. One thread at a time may call this or [`Self::list_expired_messages`].
    pub fn save_inherited_ages(&self) -> Result<Vec<RealmId>> {
        for ledger in [&self.governed, &self.mirror] {
            let take_times = || ledger.shared.lock_content().dropped_storage_times.lock().pop();
            while let Some((realm, times)) = take_times() {
                self.add_age_ranges(&realm, &times)?;
            }
        }
        let realms = self.mirror.list_realm_metadata(AGES_METADATA_NAME);
        Ok(realms.into_iter().map(|(realm, _)| realm).collect())
    }

    fn add_age_ranges(&self, realm: &RealmId, times: &StorageTimes) -> Result<()> {
        let (Some(ledger), Some(first), Some(last)) =
            (self.select_ledger(realm), times.keys().next(), times.keys().next_back())
        else {
            return Ok(());
        };
        let mut ranges = self.read_age_ranges(realm);
        let mut open_indexes = HashMap::<CircleId, usize>::default();
        ledger.visit_messages(realm, *first..=*last, |_, entry| {
            let (circle, position) = (entry.stored.entry.event.circle, entry.position);
            let open_index = open_indexes.remove(&circle);
            if let Some(&time) = times.get(&position) {
                let index =
                    open_index.filter(|index| ranges[*index].time == time).unwrap_or_else(|| {
                        ranges.push(AgeRange { circle, first: position, last: position, time });
                        ranges.len() - 1
                    });
                ranges[index].last = position;
                open_indexes.insert(circle, index);
            }
            Ok(ControlFlow::Continue(()))
        })?;
        ranges.sort_by_key(|range| range.time);
        ranges.truncate(MAX_AGE_RANGES);
        let Some(value) = encode_age_ranges(&ranges) else { return Ok(()) };
        let mut batch = self.mirror.begin_batch();
        batch.set_realm_metadata(realm, AGES_METADATA_NAME, Some(value))?;
        batch.finish().map(drop)
    }

    /// Lists the first `max_count` messages of `realm` that `ledger` stores and that are past retention,
    /// both by their saved ages and by their commits. Forgets the ages that are no longer needed. Blocks.
    pub fn list_expired_messages(
        &self,
        ledger: &Ledger,
        realm: &RealmId,
        max_count: usize,
    ) -> Result<Vec<Cursor>> {
        let end_time = ledger.shared.compute_first_unexpired_time().unwrap_or(0);
        let mut ranges = self.read_age_ranges(realm);
        let due_ranges = ranges.iter().filter(|range| range.time < end_time);
        let ends =
            BTreeMap::from_iter(due_ranges.map(|range| ((range.circle, range.first), range.last)));
        let (Some(first), Some(&last)) = (ends.keys().map(|key| key.1).min(), ends.values().max())
        else {
            return Ok(Vec::new());
        };
        let mut positions = Vec::new();
        ledger.visit_messages(realm, first..=last, |reader, entry| {
            let (circle, position) = (entry.stored.entry.event.circle, entry.position);
            let range = ends.range((circle, first)..=(circle, position)).next_back();
            // After a fork, a position can hold a later message than the one that was dropped.
            if entry.timestamp < end_time
                && range.is_some_and(|(_, last)| position <= *last)
                && let Some(body) = reader.locate_body(&entry)?
                && !reader.content.state.lock().erasures.hides_body(&body)
                && filter_local(reader.reader.read_body(&body))?.flatten().is_some()
            {
                positions.push(position);
            }
            Ok(if positions.len() < max_count {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            })
        })?;
        for range in ranges.iter_mut().filter(|range| range.time < end_time) {
            range.first = range.first.max(
                positions
                    .first()
                    .copied()
                    .unwrap_or(Cursor { commit_number: u64::MAX, entry_index: 0 }),
            );
        }
        ranges.retain(|range| range.first <= range.last);
        // The next checkpoint saves the shorter list. A restart before it only repeats this scan.
        let (name, value) = (AGES_METADATA_NAME.to_owned(), encode_age_ranges(&ranges));
        self.mirror.shared.lock_content().state.lock().set_metadata(*realm, name, value);
        Ok(positions)
    }

    fn read_age_ranges(&self, realm: &RealmId) -> Vec<AgeRange> {
        let value = self.mirror.get_realm_metadata(realm, AGES_METADATA_NAME);
        value.and_then(|value| decode(&value).ok()).unwrap_or_default()
    }
}

impl Ledger {
    /// Calls `visit` for each post and edit of `realm` in `positions` whose commit is in the local files.
    fn visit_messages(
        &self,
        realm: &RealmId,
        positions: RangeInclusive<Cursor>,
        mut visit: impl FnMut(&mut RealmReader, LocatedEntry) -> Result<ControlFlow<()>, StoreError>,
    ) -> Result<()> {
        let (mut next, mut flow) = (Some(*positions.start()), ControlFlow::Continue(()));
        while let Some(start) = next.filter(|start| flow.is_continue() && start <= positions.end())
        {
            next = self.read_log(realm, start.commit_number, |reader| {
                let next = reader.scan_local_entries(start, |reader, entry| {
                    if positions.contains(&entry.position) && is_message(&entry) {
                        flow = visit(reader, entry)?;
                    }
                    Ok(flow)
                })?;
                Ok((next.commit_number <= reader.view.head.number).then_some(next))
            })?;
        }
        Ok(())
    }
}

impl LedgerBatch<'_> {
    /// Hides the stored message bodies of `realm` at the ascending `positions`, and queues their erasure.
    pub fn expire_messages(&mut self, realm: &RealmId, positions: &[Cursor]) -> Result<()> {
        let Some(&last) = positions.last().filter(|_| self.ledger.get_head(realm).is_some()) else {
            return Ok(());
        };
        if self.ledger.shared.lock_content().read_last_expired_position(realm) < Some(last) {
            self.set_realm_metadata(realm, EXPIRY_METADATA_NAME, Some(encode(&last).into()))?;
        }
        self.ledger.shared.write(|content| {
            let result =
                content.update_realm(realm, |realm| content.queue_messages(realm, positions));
            Ok(result.unwrap_or(Ok(()))?)
        })
    }
}

impl Content {
    fn read_last_expired_position(&self, realm: &RealmId) -> Option<Cursor> {
        decode(self.state.lock().metadata.get(EXPIRY_METADATA_NAME)?.get(realm)?).ok()
    }

    fn queue_messages(&self, realm: &mut Realm, positions: &[Cursor]) -> Result<(), StoreError> {
        // Only then do reads consult the erasure queue.
        realm.summary.view.has_redactions = true;
        let mut reader = RealmReader::new(self, &realm.summary.view);
        for position in positions {
            let entry = filter_local(reader.read_entry(*position))?.flatten();
            if let Some(entry) = entry.filter(is_message)
                && let Some(body) = reader.locate_body(&entry)?
            {
                self.state.lock().erasures.queue_body(body);
            }
        }
        Ok(())
    }
}

impl RealmReader<'_> {
    /// Returns whether [`LedgerBatch::expire_messages`] may have erased the body of `entry`.
    pub fn may_have_expired(&self, entry: &LocatedEntry) -> bool {
        is_message(entry)
            && Some(entry.position)
                <= self.content.read_last_expired_position(&self.view.head.realm)
    }
}
