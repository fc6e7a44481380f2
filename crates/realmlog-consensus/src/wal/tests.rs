//! Reloading a log after clean stops, torn writes and damage.

use std::fs;
use std::path::PathBuf;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use super::batch::SECTOR_BYTES;
use super::*;
use crate::machine_host::AppliedState;
use crate::records::{Ballot, Proposal};

fn load_log(directory: &TempDir) -> LoadedLog {
    LoadedLog::load(&Disk::new(), directory.path()).unwrap()
}

fn open_wal(directory: &TempDir, log: LoadedLog) -> Wal {
    open_wal_on_disk(directory, log, Disk::new())
}

fn open_wal_on_disk(directory: &TempDir, log: LoadedLog, disk: Disk) -> Wal {
    let options = WalOptions {
        disk,
        peers: Arc::default(),
        witness: Witness::default(),
        max_segment_age: Duration::from_secs(600),
        on_failure: Box::new(|_| {}),
    };
    Wal::open(directory.path(), log, options).unwrap()
}

fn append_entry(wal: &Wal, term: u64, payload: Vec<u8>) -> Entry {
    write_entry_at(wal, get_next_index(wal.get_last_id()), term, payload)
}

fn write_entry_at(wal: &Wal, index: u64, term: u64, payload: Vec<u8>) -> Entry {
    let log_id = LogId { ballot: Ballot { term, leader: 1 }, index };
    let entry = Entry {
        log_id,
        content: EntryContent::Proposal(Proposal {
            proposal_id: term,
            time_ms: 0,
            payload: payload.into(),
        }),
    };
    wal.append_entries([entry.clone()], Box::new(|| {}));
    entry
}

/// A log of two entries, as the files stood just after the second entry's fsync.
struct CrashedLog {
    directory: TempDir,
    segment_path: PathBuf,
    segment: Vec<u8>,
    /// The bytes of the second entry's batch, without its padding.
    last_batch: Range<usize>,
    latest_state: Vec<u8>,
}

impl CrashedLog {
    /// The state file and the marker are left as a power loss leaves them: without their last change.
    async fn create() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let (segment_path, state_path) =
            (segment::get_path(directory.path(), 0), directory.path().join("state"));
        let count_used_bytes =
            || fs::read(&segment_path).unwrap().iter().rposition(|byte| *byte != 0).unwrap() + 1;
        let wal = open_wal(&directory, LoadedLog::default());
        append_entry(&wal, 1, vec![1; 100]);
        wal.sync().await.unwrap();
        let (start, earlier_state) =
            (count_used_bytes().next_multiple_of(SECTOR_BYTES), fs::read(&state_path).unwrap());
        let find_marker = || {
            let mut paths = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
            paths.find(|path| path.to_string_lossy().contains("/position-"))
        };
        let (counter, earlier_marker) = (wal.get_durable_counter(), find_marker());
        append_entry(&wal, 1, [[2; 1100], [0; 1100], [3; 1100]].concat());
        while wal.get_durable_counter() == counter {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let last_batch = start..count_used_bytes();
        let (segment, latest_state) =
            (fs::read(&segment_path).unwrap(), fs::read(&state_path).unwrap());
        drop(wal);
        fs::write(state_path, earlier_state).unwrap();
        if let Some((source, destination)) = find_marker().zip(earlier_marker) {
            fs::rename(source, destination).unwrap();
        }
        Self { directory, segment_path, segment, last_batch, latest_state }
    }

    fn load_modified(&self, modify: impl FnOnce(&mut Vec<u8>)) -> LoadedLog {
        let mut content = self.segment.clone();
        modify(&mut content);
        let file = Disk::new().open_file(&self.segment_path).unwrap();
        file.write_all_at(&content, 0).unwrap();
        file.set_length(content.len() as u64).unwrap();
        load_log(&self.directory)
    }
}

#[tokio::test]
async fn random_operations_survive_reloading() {
    let mut generator = StdRng::seed_from_u64(1);
    let directory = tempfile::tempdir().unwrap();
    let mut wal = open_wal(&directory, LoadedLog::default());
    let mut expected: Vec<Entry> = Vec::new();
    for term in 1..400 {
        let position = generator.random_range(0..expected.len().max(1));
        match generator.random_range(0..40) {
            0..3 if !expected.is_empty() => {
                let index = expected[position].log_id.index;
                expected.truncate(position);
                expected.push(write_entry_at(&wal, index, term, vec![term as u8; 100]));
            }
            3..5 if !expected.is_empty() => {
                wal.purge_below(expected[position].log_id.index + 1);
                expected.drain(..=position);
            }
            5 => {
                expected.clear();
                wal.restart_after(LogId { ballot: Ballot { term, leader: 1 }, index: term * 1000 });
            }
            6 => wal.rotate_segment().await.unwrap(),
            7..10 => {
                wal.close().unwrap();
                let log = load_log(&directory);
                assert_eq!((&log.damage, log.is_copy), (&None, false));
                assert_eq!(log.state, wal.read_state(HardState::clone));
                wal = open_wal(&directory, log);
            }
            _ => expected.push(append_entry(
                &wal,
                term,
                vec![term as u8; 1 << generator.random_range(0..20)],
            )),
        }
        assert_eq!(wal.read_entries(0..u64::MAX, usize::MAX).unwrap(), expected, "step {term}");
        for Entry { log_id, .. } in &expected {
            assert_eq!(wal.get_id_before(log_id.index + 1), Some(Some(*log_id)), "step {term}");
        }
    }
}

#[tokio::test]
async fn every_torn_write_is_discarded_without_damage() {
    let crashed = CrashedLog::create().await;
    let sectors: Vec<usize> = crashed.last_batch.clone().step_by(SECTOR_BYTES).collect();
    for lost_sectors in 0..1u32 << sectors.len() {
        let mut is_complete = false;
        let log = crashed.load_modified(|content| {
            for (_, offset) in
                sectors.iter().enumerate().filter(|(bit, _)| lost_sectors >> bit & 1 == 1)
            {
                content[*offset..][..SECTOR_BYTES].fill(0);
            }
            is_complete = *content == crashed.segment;
        });
        assert_eq!(
            (log.damage, get_next_index(log.state.last)),
            (None, 1 + u64::from(is_complete)),
            "mask {lost_sectors:b}"
        );
    }
}

#[tokio::test]
async fn log_continues_after_a_torn_write() {
    let crashed = CrashedLog::create().await;
    let log =
        crashed.load_modified(|content| content[crashed.last_batch.start + SECTOR_BYTES..].fill(0));
    let wal = open_wal(&crashed.directory, log);
    let entry = append_entry(&wal, 2, vec![4]);
    drop(wal);

    let log = load_log(&crashed.directory);

    assert_eq!((log.read_entry(1).unwrap(), log.damage), (Some(entry), None));
}

#[tokio::test]
async fn bit_flip_in_the_last_batch_is_damage_even_after_power_loss() {
    let crashed = CrashedLog::create().await;
    for offset in crashed.last_batch.clone().take(32).chain(crashed.last_batch.clone().step_by(37))
    {
        let log = crashed.load_modified(|content| content[offset] ^= 1 << (offset % 8));
        assert!(log.damage.is_some(), "offset {offset}");
    }
}

#[tokio::test]
async fn truncation_and_earlier_damage_are_detected() {
    let crashed = CrashedLog::create().await;
    let start = crashed.last_batch.start;
    for length in [0, 10, SECTOR_BYTES, start, start + 30, crashed.segment.len() - 1] {
        assert!(
            crashed.load_modified(|content| content.truncate(length)).damage.is_some(),
            "length {length}"
        );
    }
    assert!(
        crashed
            .load_modified(|content| content[start - SECTOR_BYTES..start].fill(0))
            .damage
            .is_some()
    );
}

#[tokio::test]
async fn state_file_exposes_an_erased_last_batch() {
    let crashed = CrashedLog::create().await;
    fs::write(crashed.directory.path().join("state"), &crashed.latest_state).unwrap();

    let log = crashed.load_modified(|content| content[crashed.last_batch.clone()].fill(0));

    assert!(log.damage.is_some());
    assert_eq!(get_next_index(log.acknowledged.unwrap().last), 2);
}

#[tokio::test]
async fn damage_after_loading_fails_the_read() {
    let crashed = CrashedLog::create().await;
    let wal = open_wal(&crashed.directory, crashed.load_modified(|_| {}));

    crashed.load_modified(|content| content[crashed.last_batch.end - 1] ^= 1);

    assert!(is_corruption(&wal.read_entries(0..2, usize::MAX).unwrap_err()));
}

#[tokio::test]
async fn batch_that_was_only_in_the_page_cache_is_written_again() {
    let crashed = CrashedLog::create().await;
    let log = crashed.load_modified(|_| {});
    let expected = log.read_entry(1).unwrap().unwrap();
    // The kernel evicts the pages that a failed fsync marked clean.
    let evicted = crashed.load_modified(|content| content[crashed.last_batch.clone()].fill(0));
    assert!(evicted.read_entry(1).unwrap().is_none());

    open_wal(&crashed.directory, log).close().unwrap();

    let reloaded = load_log(&crashed.directory);
    assert_eq!(reloaded.damage, None);
    assert_eq!(reloaded.read_entry(1).unwrap(), Some(expected));
}

#[tokio::test]
async fn failed_allocation_of_the_next_segment_does_not_fail_a_later_rotation() {
    let directory = tempfile::tempdir().unwrap();
    // A directory at its path fails the last step in the allocation of segment 2.
    let next_path = segment::get_path(directory.path(), 2);
    let wal = open_wal(&directory, LoadedLog::default());
    fs::create_dir(&next_path).unwrap();
    append_entry(&wal, 1, vec![1; 100]);
    wal.rotate_segment().await.unwrap();
    let temporary_path = directory.path().join("segment.tmp");
    while !temporary_path.exists() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    tokio::time::sleep(Duration::from_millis(200)).await;
    fs::remove_dir(&next_path).unwrap();

    wal.rotate_segment().await.unwrap();
    let expected = append_entry(&wal, 1, vec![2; 100]);
    wal.close().unwrap();

    let reloaded = load_log(&directory);
    assert_eq!(reloaded.damage, None);
    assert_eq!(reloaded.read_entry(1).unwrap(), Some(expected));
}

#[tokio::test]
async fn changed_times_after_a_reboot_are_accepted_only_with_a_synced_marker() {
    for (has_rebooted, is_changed, is_synced) in [
        (false, true, false),
        (true, false, false),
        (true, true, false),
        (false, true, true),
        (true, false, true),
        (true, true, true),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let wal = open_wal(&directory, LoadedLog::default());
        append_entry(&wal, 1, vec![1; 100]);
        wal.close().unwrap();
        let mut file = state_file::StateFile::open(&Disk::new(), directory.path()).unwrap();
        file.boot_id ^= u32::from(has_rebooted);
        file.write_state(load_log(&directory).state, false).unwrap();
        if !is_synced {
            fs::remove_file(directory.path().join(position_marker::SYNC_FLAG_NAME)).unwrap();
        }
        if is_changed {
            // Change times have the resolution of the kernel's timer.
            tokio::time::sleep(Duration::from_millis(20)).await;
            let path = directory.path().join(state_file::IDENTITY_NAME);
            fs::set_permissions(&path, fs::metadata(&path).unwrap().permissions()).unwrap();
        }
        assert_eq!(load_log(&directory).is_copy, has_rebooted && is_changed && !is_synced);
    }
}

#[tokio::test]
async fn restore_in_place_is_detected_after_a_reboot() {
    for is_later_marker_removed in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let list_files = || fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
        let wal = open_wal(&directory, LoadedLog::default());
        append_entry(&wal, 1, vec![1; 100]);
        wal.close().unwrap();
        // The copy is that of an open log, under an earlier boot id.
        let mut file = state_file::StateFile::open(&Disk::new(), directory.path()).unwrap();
        file.boot_id ^= 1;
        file.write_state(load_log(&directory).state, false).unwrap();
        let copies: Vec<_> = list_files().map(|path| (fs::read(&path).unwrap(), path)).collect();
        let log = load_log(&directory);
        assert!(!log.is_copy);
        let wal = open_wal(&directory, log);
        append_entry(&wal, 1, vec![2; 100]);
        wal.close().unwrap();

        // Birth times have the resolution of the kernel's timer.
        tokio::time::sleep(Duration::from_millis(20)).await;
        for path in list_files().filter(|path| copies.iter().all(|(_, copied)| copied != path)) {
            if is_later_marker_removed || !path.to_string_lossy().contains("position-") {
                fs::remove_file(path).unwrap();
            }
        }
        copies.iter().for_each(|(content, path)| fs::write(path, content).unwrap());

        let log = load_log(&directory);
        assert_eq!((log.damage, log.is_copy), (None, true));
    }
}

/// An uncommitted entry of a failed leader can have a greater log id than a later committed one.
#[tokio::test]
async fn snapshot_replaces_a_shorter_log_of_a_higher_term() {
    let directory = tempfile::tempdir().unwrap();
    let wal = open_wal(&directory, LoadedLog::default());
    let log_id = LogId { ballot: Ballot { term: 5, leader: 1 }, index: 0 };
    let uncommitted = Membership { log_id: Some(log_id), ..Membership::default() };
    let entry = Entry { log_id, content: EntryContent::Membership(uncommitted) };
    wal.append_entries([entry], Box::new(|| {}));
    let last = LogId { ballot: Ballot { term: 4, leader: 2 }, index: 20 };
    let snapshot = AppliedState { last: Some(last), ..AppliedState::default() };

    wal.restart_after(last);
    wal.close().unwrap();

    let log = load_log(&directory);
    assert_eq!((&log.damage, log.state.last), (&None, Some(last)));
    for logged in [wal.get_last_membership(), log.get_last_membership()] {
        assert_eq!(snapshot.select_membership(logged), snapshot.membership);
    }
}

#[test]
fn flush_callback_can_drop_the_last_reference() {
    let directory = tempfile::tempdir().unwrap();
    let wal = Arc::new(open_wal(&directory, LoadedLog::default()));
    let log_id = LogId { ballot: Ballot { term: 1, leader: 1 }, index: 0 };
    let entry = Entry { log_id, content: EntryContent::Membership(Membership::default()) };
    let (wal_sender, wal_receiver) = std::sync::mpsc::channel();
    let (done_sender, done_receiver) = std::sync::mpsc::channel();
    let callback = move || {
        drop::<Arc<Wal>>(wal_receiver.recv().unwrap());
        done_sender.send(()).unwrap();
    };
    wal.append_entries([entry], Box::new(callback));
    wal_sender.send(wal).unwrap();
    done_receiver.recv().unwrap();
}

#[tokio::test]
async fn log_near_the_end_of_the_budget_allocates_little_more_than_its_batches() {
    const BUDGET_BYTES: u64 = 32 << 20;
    const ENTRY_BYTES: usize = 20_000;
    let (directory, disk) = (tempfile::tempdir().unwrap(), Disk::new());
    let wal = open_wal_on_disk(&directory, LoadedLog::default(), disk.clone());
    let budget = disk.get_budget();
    budget.update_usage(Some(BUDGET_BYTES), || Ok((0, u64::MAX))).unwrap();
    budget.set_usage(BUDGET_BYTES * 98 / 100, BUDGET_BYTES);
    // The first two segments were allocated without a budget.
    for _ in 0..2 {
        wal.rotate_segment().await.unwrap();
    }

    let mut entries = Vec::new();
    for payload_bytes in [ENTRY_BYTES, 4 * ENTRY_BYTES, ENTRY_BYTES] {
        entries.push(append_entry(&wal, 1, vec![1; payload_bytes]));
        wal.rotate_segment().await.unwrap();
    }
    drop(wal);

    let numbers = segment::list_segments(directory.path()).unwrap().into_iter();
    let paths = numbers
        .filter(|number| *number >= 2)
        .map(|number| segment::get_path(directory.path(), number));
    let byte_count: u64 = paths.map(|path| path.metadata().unwrap().len()).sum();
    assert!(byte_count < *SEGMENT_BYTES.start() as u64, "the segments have {byte_count} bytes");
    let wal = open_wal(&directory, load_log(&directory));
    assert_eq!(wal.read_entries(0..3, usize::MAX).unwrap(), entries);
}
