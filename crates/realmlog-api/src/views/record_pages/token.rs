//! The `next` value of a page of records. It names puts and not keys, which can be too long for a URL.
//!
//! A put's key is in its body, which can be erased between two pages. So a token names the page's
//! last record and also the one after it, and the page's commit, which tells whether a record can have
//! been created between the two since.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_ledger::StoredEntry;
use realmlog_protocol::{
    Action, CircleId, Cursor, EventId, Hash, RecordKey, decode, encode, reject, require,
};

use super::key_index::SortKey;
use crate::error::{ApiError, Result};
use crate::reader::RealmSource;
use crate::views::RecordState;

/// Tells a [`PageToken`] from the id of a put, which earlier releases issue.
const MARKER: [u8; 7] = [0; 7];
/// Leaves the 50 bits of any valid commit token.
const VERSION_BITS: u32 = 46;

/// Its encoding has the size of an event id.
#[derive(BorshSerialize, BorshDeserialize)]
struct PageToken {
    marker: [u8; 7],
    boundary: Boundary,
    last_version: u64,
    /// After lost history, another event can have that version.
    last_id_prefix: [u8; 4],
    /// The token of the page's commit, above [`VERSION_BITS`] with the version of the record after the
    /// last one, or 0. Earlier releases read a version and a check value here, and reject these.
    packed_fields: [u8; 12],
}

impl PageToken {
    fn pack_fields(commit_token: u64, successor_version: u64) -> [u8; 12] {
        let version = Some(successor_version).filter(|version| version >> VERSION_BITS == 0);
        let fields = u128::from(commit_token) << VERSION_BITS | u128::from(version.unwrap_or(0));
        let [bytes @ .., _, _, _, _] = fields.to_le_bytes();
        bytes
    }

    /// The inverse of [`Self::pack_fields`].
    fn unpack_fields(&self) -> (u64, u64) {
        let fields = self.packed_fields.iter().rfold(0, |high, byte| high << 8 | u128::from(*byte));
        ((fields >> VERSION_BITS) as u64, fields as u64 % (1 << VERSION_BITS))
    }
}

/// Where a page ends. The records without a key come last.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Boundary {
    BetweenKeys,
    AfterLastKey,
    AfterKeylessRecord,
}

/// Where a listing continues.
pub(super) struct PageStart {
    pub key: SortKey,
    /// Set if the previous page's last key is erased. `key` is then the one that followed it at this
    /// commit, and is still to be listed.
    pub previous_commit: Option<u64>,
}

pub(super) fn reject_erased_token() -> ApiError {
    reject!(
        InvalidCursor,
        "the key of `after` has been erased since; list the records from the start"
    )
    .into()
}

fn get_prefix(hash: Hash) -> [u8; 4] {
    [hash.0[0], hash.0[1], hash.0[2], hash.0[3]]
}

/// Returns the hashed key, if `entry` is a put in `circle`.
fn find_put_key(entry: &StoredEntry, circle: CircleId) -> Option<RecordKey> {
    match entry.entry.event.action {
        Action::RecordPut { key, .. } if entry.entry.event.circle == circle => Some(key),
        _ => None,
    }
}

impl RealmSource<'_> {
    /// `successor` is the record after that of `last_put`, which was listed with its key if `has_key`.
    /// `commit_number` is that of the page.
    pub(super) fn create_token(
        &self,
        last_put: &StoredEntry,
        has_key: bool,
        successor: Option<&(SortKey, RecordState)>,
        commit_number: u64,
    ) -> Result<EventId> {
        let successor_version = successor.map_or(0, |(_, state)| state.record.version);
        let commit_token =
            self.api.station.get_generation(&self.realm).encode_commit(commit_number);
        let bytes = encode(&PageToken {
            marker: MARKER,
            boundary: match successor {
                _ if !has_key => Boundary::AfterKeylessRecord,
                Some((SortKey::Unknown(_), ..)) => Boundary::AfterLastKey,
                _ => Boundary::BetweenKeys,
            },
            last_version: last_put.position.to_record_version(),
            last_id_prefix: get_prefix(last_put.event_id.0),
            packed_fields: PageToken::pack_fields(commit_token, successor_version),
        });
        Ok(decode(&bytes)?)
    }

    /// Fails with `invalid_cursor` if every key that `after` leads to has been erased.
    pub(super) fn resolve_token(&self, circle: CircleId, after: EventId) -> Result<PageStart> {
        let token = decode::<PageToken>(after.as_bytes()).ok();
        let token = token.filter(|token| token.marker == MARKER);
        let entry = match &token {
            Some(token) => self.read_version(token.last_version)?,
            None => self.ledger.read_event(&self.realm, &after)?,
        };
        // A mirror can lag behind the node that issued the token.
        require!(
            entry.is_some() || self.api.get_own_head_number(self.realm).is_some(),
            ReplicaBehind,
            "`after` is {after}, which names an event that this node has not received"
        );
        let is_named = |entry: &StoredEntry| {
            token.as_ref().is_none_or(|token| token.last_id_prefix == get_prefix(entry.event_id.0))
        };
        let put = entry.filter(is_named).and_then(|put| Some((find_put_key(&put, circle)?, put)));
        let (hashed_key, put) = put.ok_or_else(|| {
            reject!(
                InvalidCursor,
                "`after` is {after}, expected the `next` value of a page of this circle"
            )
        })?;
        let boundary = token.as_ref().map_or(Boundary::BetweenKeys, |token| token.boundary);
        if boundary == Boundary::AfterKeylessRecord {
            return Ok(PageStart { key: SortKey::Unknown(hashed_key), previous_commit: None });
        }
        if let Some(key) = self.recover_key(circle, &put)? {
            return Ok(PageStart { key, previous_commit: None });
        }
        let (commit_token, successor_version) =
            token.ok_or_else(reject_erased_token)?.unpack_fields();
        // After lost history, other records can have the versions through that commit.
        let commit_number =
            self.api.station.get_generation(&self.realm).decode_commit(commit_token)?;
        let key = match boundary {
            _ if commit_number >= self.ledger.get_commit_count(&self.realm) => None,
            Boundary::AfterLastKey => Some(SortKey::Unknown(RecordKey::ZERO)),
            _ => match self.read_version(successor_version)? {
                Some(put) if find_put_key(&put, circle).is_some() => {
                    self.recover_key(circle, &put)?
                }
                _ => None,
            },
        };
        Ok(PageStart {
            key: key.ok_or_else(reject_erased_token)?,
            previous_commit: Some(commit_number),
        })
    }

    fn read_version(&self, version: u64) -> Result<Option<StoredEntry>> {
        Ok(self.ledger.read_entry(&self.realm, Cursor::from_record_version(version))?)
    }

    /// Returns the key that `put` had before any erasure, from its body or the record's current one.
    fn recover_key(&self, circle: CircleId, put: &StoredEntry) -> Result<Option<SortKey>> {
        let hashed_key = match self.require_sort_key(put)? {
            SortKey::Unknown(key) if put.body.get_present().is_none() => key,
            key => return Ok(Some(key)),
        };
        Ok(self.read_current_key(circle, hashed_key)?.filter(|key| matches!(key, SortKey::Text(_))))
    }

    /// Returns the key in the record's current body, or `None` if the record does not exist.
    pub(super) fn read_current_key(
        &self,
        circle: CircleId,
        hashed_key: RecordKey,
    ) -> Result<Option<SortKey>> {
        loop {
            let Some(version) = self.find_record_version(circle, hashed_key)? else {
                return Ok(None);
            };
            let put = self
                .read_version(version)?
                .ok_or_else(|| ApiError::from_lost_realm(&self.realm))?;
            if put.body.get_present().is_some()
                || self.find_record_version(circle, hashed_key)? == Some(version)
            {
                return self.require_sort_key(&put).map(Some);
            }
        }
    }

    fn require_sort_key(&self, put: &StoredEntry) -> Result<SortKey> {
        Ok(self.decode_sort_key(put)?.ok_or_else(|| {
            reject!(ReplicaBehind, "this node is still fetching the body of event {}", put.event_id)
        })?)
    }
}
