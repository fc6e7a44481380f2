//! Exposes this crate's private decoders to the targets in `fuzz/`.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use realmlog_store::disk::Disk;

use crate::machine_host::AppliedState;
use crate::message::Message;
use crate::records::{Ballot, Entry, EntryContent, LogId, Proposal};
use crate::wal::{LoadedLog, Wal, WalOptions};

/// Decodes `bytes` as a message and as snapshot metadata.
pub fn decode_messages(bytes: &[u8]) {
    let _ = Message::decode(bytes);
    let _ = AppliedState::decode(bytes);
}

/// Reads the write-ahead log in `directory`, which may be damaged.
pub fn load_log(directory: &Path) {
    let _ = LoadedLog::load(&Disk::new(), directory);
    for entry in std::fs::read_dir(directory).into_iter().flatten().flatten() {
        let content = std::fs::read(entry.path()).unwrap_or_default();
        for (offset, _, payload) in crate::list_unverified_payloads(&content) {
            assert!(content[offset..].starts_with(&payload));
        }
    }
}

/// Writes a valid log of three entries to the empty `directory`.
pub fn write_sample_log(directory: &Path) {
    let log = LoadedLog::load(&Disk::new(), directory).expect("directory is readable");
    let options = WalOptions {
        witness: Default::default(),
        disk: Disk::new(),
        peers: Arc::default(),
        max_segment_age: Duration::from_secs(600),
        on_failure: Box::new(|_| {}),
    };
    let wal = Wal::open(directory, log, options).expect("directory is writable");
    for index in 0..3 {
        let log_id = LogId { ballot: Ballot { term: 1, leader: 1 }, index };
        let proposal = Proposal { proposal_id: index, time_ms: 0, payload: "payload".into() };
        let entry = Entry { log_id, content: EntryContent::Proposal(proposal) };
        wal.append_entries([entry], Box::new(|| {}));
    }
    wal.close().expect("directory is writable");
}
