//! The records other than commits, and the effect that each has when written or replayed.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use realmlog_crypto::MountainRange;
use realmlog_protocol::{
    CircleId, CommitCertificate, Cursor, Entry, EvidenceId, EvidenceObject, Hash, HashedSegment,
    RealmId, RevocationSegment,
};
use realmlog_store::codec::{read_borsh, write_borsh};
use realmlog_store::{BodyLocation, Record, Result, StoreReader, StoreWriter};

use crate::commit_record::ChunkHeader;
use crate::content::Content;
use crate::error::LedgerError;
use crate::keys::Key;
use crate::remote::ChunkStub;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum SideRecord<'a> {
    Evidence {
        id: EvidenceId,
        object: Cow<'a, EvidenceObject>,
    },
    LateBody {
        realm: RealmId,
        position: Cursor,
        body: BodyLocation,
    },
    LateCertificate {
        realm: RealmId,
        number: u64,
        certificate: CommitCertificate,
    },
    Metadata {
        realm: RealmId,
        name: String,
        value: Option<Bytes>,
    },
    DropRealm {
        realm: RealmId,
    },
    Control {
        index: u64,
        lookup_keys: Vec<Hash>,
        content: Bytes,
    },
    CommitHashes {
        realm: RealmId,
        range: MountainRange,
    },
    GoneBodies {
        realm: RealmId,
        circles: Vec<CircleId>,
        commit_count: u64,
    },
    /// Never appended. It substitutes a released chunk.
    Stub(ChunkStub),
    ClosedRedaction {
        index: u64,
        entry: Box<Entry>,
    },
    Revocations {
        last_id: EvidenceId,
        segment: Cow<'a, RevocationSegment>,
    },
}

impl SideRecord<'_> {
    pub fn append(&self, writer: &mut StoreWriter) -> u64 {
        writer.append_record(|_, output| write_borsh(self, output))
    }

    /// Returns `None` if `record` is a chunk of a commit.
    pub fn decode(reader: &mut StoreReader, record: &Record) -> Result<Option<Self>> {
        if ChunkHeader::parse(&record.payload).is_some() {
            return Ok(None);
        }
        reader.decode_record(record, |input, _| read_borsh(input)).map(Some)
    }
}

impl Content {
    /// Appends `record` and applies it.
    pub fn write_side_record(&self, record: SideRecord) {
        let append_record = || record.append(&mut self.store.lock_writer());
        if let SideRecord::DropRealm { realm } = &record {
            return self.remove_realm(realm, append_record);
        }
        let location = append_record();
        self.apply_side_record(record, location);
    }

    /// Indexes the `record` at `location` and updates the state in memory.
    pub fn apply_side_record(&self, record: SideRecord, location: u64) {
        let insert_key = |key: Key| self.insert_key(key, location);
        match record {
            SideRecord::Evidence { id, .. } => {
                insert_key(Key::Evidence(&id));
                self.stored_evidence.lock().insert(id);
            }
            SideRecord::Revocations { segment, .. } => {
                self.index_revocations(&HashedSegment::new(segment.into_owned()), location)
            }
            SideRecord::LateBody { realm, position, body } => {
                self.update_realm(&realm, |realm| {
                    self.index_late_body(realm, position, &body, location);
                });
            }
            SideRecord::LateCertificate { realm, number, .. } => {
                insert_key(Key::LateCertificate(&realm, number));
                self.update_realm(&realm, |realm| realm.summary.view.has_late_certificates = true);
            }
            SideRecord::Metadata { realm, name, value } => {
                self.state.lock().set_metadata(realm, name, value)
            }
            SideRecord::CommitHashes { realm, range } => {
                insert_key(Key::CommitHashes(&realm, range.len()))
            }
            SideRecord::GoneBodies { realm, circles, commit_count } => {
                self.missing_bodies.lock().mark_gone(&realm, &circles, commit_count)
            }
            SideRecord::Stub(_) => {}
            SideRecord::ClosedRedaction { entry, .. } => {
                let apply =
                    |realm: &mut _| self.apply_closed_redaction(realm, &entry.event, location);
                if let Some(Err(error)) = self.update_realm(&entry.event.realm, apply) {
                    self.failure.get_or_init(|| (&LedgerError::from(error)).into());
                }
            }
            SideRecord::DropRealm { realm } => self.remove_realm(&realm, || location),
            SideRecord::Control { index, lookup_keys, .. } => {
                lookup_keys.iter().map(Key::ControlLookup).for_each(insert_key);
                self.state.lock().control_record_count = index + 1;
            }
        }
    }

    /// Returns the first value that `select` extracts from the side records of `key`, newest first.
    pub fn find_side_record<T>(
        &self,
        key: Key,
        min_location: u64,
        mut select: impl FnMut(SideRecord) -> Option<T>,
    ) -> Result<Option<T>> {
        self.store.find_by_key(self.hash_key(key), min_location, |location| {
            let mut reader = self.store.create_reader();
            let Some(record) = reader.read_local_record(location)? else { return Ok(None) };
            Ok(SideRecord::decode(&mut reader, &record)?.and_then(&mut select))
        })
    }
}
