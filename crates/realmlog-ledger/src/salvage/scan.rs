//! A scan of the whole record log that goes on after damage.

use std::ops::Range;

use realmlog_protocol::RealmId;
use realmlog_store::{Record, Result, ScannedRecord, Store, StoreError, StoreReader};

use crate::commit_record::ChunkHeader;
use crate::logged_commit::LoggedCommit;
use crate::side_record::SideRecord;

pub(crate) enum LogItem {
    /// With its location.
    Side(u64, SideRecord<'static>),
    /// The first chunk of a commit.
    Commit(ChunkHeader, Record),
    /// The location of bytes that fail their checksum.
    Damage(u64),
}

pub(crate) struct LogScan<'a> {
    pub reader: StoreReader<'a>,
    locations: Range<u64>,
}

impl<'a> LogScan<'a> {
    pub fn new(store: &'a Store) -> Self {
        Self { reader: store.create_reader(), locations: 0..store.get_ends().get_record_end() }
    }

    pub fn read_item(&mut self) -> Result<Option<LogItem>> {
        while let Some(scanned) = self.reader.scan_record(&mut self.locations)? {
            let record = match scanned {
                ScannedRecord::Intact(record) => record,
                ScannedRecord::Damaged(range) => return Ok(Some(LogItem::Damage(range.start))),
            };
            if let Some(header) = ChunkHeader::parse(&record.payload) {
                if header.first_entry_index == 0 {
                    return Ok(Some(LogItem::Commit(header, record)));
                }
            } else if let Some(Some(side_record)) =
                filter_readable(SideRecord::decode(&mut self.reader, &record))?
            {
                return Ok(Some(LogItem::Side(record.location, side_record)));
            }
        }
        Ok(None)
    }

    /// Returns `None` if a chunk of the commit, or a value that it refers to, is damaged or released.
    pub fn read_commit(&mut self, realm: RealmId, record: Record) -> Result<Option<LoggedCommit>> {
        filter_readable(LoggedCommit::read(&mut self.reader, realm, record))
    }
}

/// Turns the error for damaged or released bytes into `None`.
pub(crate) fn filter_readable<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(StoreError::NotLocal | StoreError::Corrupt { .. }) => Ok(None),
        result => result.map(Some),
    }
}
