//! The file of floors: a header and zeroed space, which records overwrite in order.
//!
//! The file never grows in place, so a sync writes no metadata and succeeds on a full disk. Each
//! record lies within one sector. After a crash it is therefore intact or zero, and anything else is
//! damage.

use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_ledger::RedactionChainHash;
use realmlog_protocol::{RealmId, encode};
use realmlog_store::disk::{Disk, DiskFile};
use realmlog_transport::NodeIndex;

const FILE_NAME: &str = "served";
const RECORD_BYTES: usize = 64;
const PAYLOAD_BYTES: usize = RECORD_BYTES - size_of::<u32>();
/// A rewrite leaves space for this many records per realm, within the two bounds below.
const SPARE_RECORDS_PER_REALM: usize = 64;
const MIN_SPARE_RECORDS: usize = 1 << 10;
const MAX_SPARE_RECORDS: usize = 1 << 18;

/// A realm, the number of commits in a state of it that has been served, and the hash of that
/// state's closed-realm redactions.
pub(super) type FloorRecord = (RealmId, u64, RedactionChainHash);

/// What the floors of a file are valid for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Header {
    /// The replica that wrote the file. A node whose disk may be stale takes another id.
    pub raft_id: Option<u64>,
    /// Whether a realm without a floor has never been served.
    pub is_complete: bool,
    /// The sibling that may hold higher floors for the realms of this file.
    pub delegate: Option<NodeIndex>,
}

impl Header {
    /// Release 0.3.0 knows no delegate, and reads version 2 as lost floors.
    fn get_format_version(&self) -> u8 {
        if self.delegate.is_some() { 2 } else { 1 }
    }
}

pub(super) struct FloorFile {
    disk: Disk,
    path: PathBuf,
    /// The file and its unused range. `None` while the next write must replace the file.
    space: Option<(DiskFile, std::ops::Range<u64>)>,
}

impl FloorFile {
    pub fn new(directory: &Path, disk: Disk) -> Self {
        Self { disk, path: directory.join(FILE_NAME), space: None }
    }

    /// Returns `None` if there is no file. A damaged one reads as the default header without floors.
    pub fn load_floors(&mut self) -> io::Result<Option<(Header, Vec<FloorRecord>)>> {
        let file = match self.disk.open_file(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let content = file.read_range(0, file.get_length()? as usize)?;
        let Some((header, floors, used_bytes)) = parse_content(&content) else {
            tracing::warn!(path = %self.path.display(), "the file of served positions is damaged");
            return Ok(Some(Default::default()));
        };
        // A killed process can leave the file's records and name unsynced, and the pages of a failed
        // fsync are clean until they are written again.
        file.write_all_at(&content[..used_bytes], 0)?;
        file.sync()?;
        self.path.parent().map_or(Ok(()), |parent| self.disk.sync_directory(parent))?;
        self.space = Some((file, used_bytes as u64..content.len() as u64));
        Ok(Some((header, floors)))
    }

    pub fn has_space(&self, record_count: usize) -> bool {
        let byte_count = (record_count * RECORD_BYTES) as u64;
        self.space.as_ref().is_some_and(|(_, range)| range.start + byte_count <= range.end)
    }

    /// Durably adds `floors`, for which [`Self::has_space`] must hold. Blocks.
    pub fn append_floors(&mut self, floors: &[FloorRecord]) -> io::Result<()> {
        let (file, range) = self.space.take().expect("the caller has checked for space");
        let bytes: Vec<_> = floors.iter().flat_map(encode_record).collect();
        file.write_all_at(&bytes, range.start)?;
        file.sync()?;
        self.space = Some((file, range.start + bytes.len() as u64..range.end));
        Ok(())
    }

    /// Atomically and durably replaces the whole file. Blocks.
    pub fn replace_floors(&mut self, header: Header, floors: &[FloorRecord]) -> io::Result<()> {
        self.space = None;
        let spare_count =
            (floors.len() * SPARE_RECORDS_PER_REALM).clamp(MIN_SPARE_RECORDS, MAX_SPARE_RECORDS);
        let length = (1 + floors.len() + spare_count) * RECORD_BYTES;
        let mut content = Vec::with_capacity(length);
        content.extend(encode_record(&(header.get_format_version(), length as u64, header)));
        content.extend(floors.iter().flat_map(encode_record));
        let range = content.len() as u64..length as u64;
        content.resize(length, 0);
        self.disk.replace_file(&self.path, &content)?;
        self.space = Some((self.disk.open_file(&self.path)?, range));
        Ok(())
    }
}

fn encode_record(value: &impl BorshSerialize) -> [u8; RECORD_BYTES] {
    let (mut record, payload) = ([0; RECORD_BYTES], encode(value));
    record[..payload.len()].copy_from_slice(&payload);
    let checksum = crc32fast::hash(&record[..PAYLOAD_BYTES]);
    record[PAYLOAD_BYTES..].copy_from_slice(&checksum.to_le_bytes());
    record
}

fn decode_record<T: BorshDeserialize>(record: &[u8]) -> Option<T> {
    let (mut payload, checksum) = record.split_at_checked(PAYLOAD_BYTES)?;
    (crc32fast::hash(payload).to_le_bytes() == checksum)
        .then(|| T::deserialize(&mut payload).ok())?
}

/// Returns the header, the floors and the offset after the last of them.
fn parse_content(content: &[u8]) -> Option<(Header, Vec<FloorRecord>, usize)> {
    let mut records = content.chunks(RECORD_BYTES).enumerate();
    let (version, length, header): (u8, u64, Header) = decode_record(records.next()?.1)?;
    if version != header.get_format_version() || length != content.len() as u64 {
        return None;
    }
    let (mut floors, mut used_count) = (Vec::new(), 1);
    for (index, record) in records.filter(|(_, record)| *record != [0; RECORD_BYTES]) {
        floors.push(decode_record(record)?);
        used_count = index + 1;
    }
    Some((header, floors, used_count * RECORD_BYTES))
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::Hash;

    use super::*;

    const HEADER: Header = Header { raft_id: Some(7), is_complete: true, delegate: None };
    const FLOORS: [FloorRecord; 2] =
        [(RealmId(Hash([1; 32])), 5, [0; 20]), (RealmId(Hash([2; 32])), 9, [3; 20])];

    fn load_floors(directory: &Path) -> Option<(Header, Vec<FloorRecord>)> {
        FloorFile::new(directory, Disk::new()).load_floors().unwrap()
    }

    #[test]
    fn floors_survive_a_reopening_and_a_power_loss() {
        let (directory, disk) = (tempfile::tempdir().unwrap(), Disk::with_fault_injection());
        assert_eq!(load_floors(directory.path()), None);
        let mut file = FloorFile::new(directory.path(), disk.clone());
        file.replace_floors(HEADER, &FLOORS[..1]).unwrap();
        let mut file = FloorFile::new(directory.path(), disk.clone());
        file.load_floors().unwrap();
        assert!(file.has_space(MIN_SPARE_RECORDS) && !file.has_space(MIN_SPARE_RECORDS + 1));

        file.append_floors(&FLOORS[1..]).unwrap();
        disk.simulate_power_loss().unwrap();

        assert_eq!(load_floors(directory.path()), Some((HEADER, FLOORS.to_vec())));
    }

    #[test]
    fn damaged_or_truncated_file_is_incomplete() {
        let directory = tempfile::tempdir().unwrap();
        FloorFile::new(directory.path(), Disk::new()).replace_floors(HEADER, &FLOORS).unwrap();
        let path = directory.path().join(FILE_NAME);
        let content = std::fs::read(&path).unwrap();
        let flip_bit = |offset: usize| {
            let mut damaged = content.clone();
            damaged[offset] ^= 1;
            damaged
        };
        let truncated = [0, 2 * RECORD_BYTES].map(|length| content[..length].to_vec());
        for damaged in (0..3 * RECORD_BYTES).map(flip_bit).chain(truncated) {
            std::fs::write(&path, damaged).unwrap();
            assert_eq!(load_floors(directory.path()), Some(Default::default()));
        }
    }

    #[test]
    fn loaded_floors_are_written_again() {
        let directory = tempfile::tempdir().unwrap();
        FloorFile::new(directory.path(), Disk::new()).replace_floors(HEADER, &FLOORS).unwrap();
        let file = std::fs::File::open(directory.path().join(FILE_NAME)).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();

        load_floors(directory.path());

        assert!(file.metadata().unwrap().modified().unwrap() > std::time::UNIX_EPOCH);
        assert_eq!(load_floors(directory.path()), Some((HEADER, FLOORS.to_vec())));
    }
}
