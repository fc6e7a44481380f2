//! Raft messages, snapshot metadata and the files of the write-ahead log.

#![no_main]

use libfuzzer_sys::fuzz_target;
use realmlog_consensus::fuzzing::{decode_messages, load_log, write_sample_log};
use realmlog_fuzz::{DirectoryImage, Mutation};
use std::sync::LazyLock;

static LOG: LazyLock<DirectoryImage> = LazyLock::new(|| DirectoryImage::capture(write_sample_log));

fuzz_target!(|input: (u8, Mutation, &[u8])| {
    let (file_index, mutation, message) = input;
    decode_messages(message);
    load_log(LOG.write_mutated(file_index, &mutation).path());
});
