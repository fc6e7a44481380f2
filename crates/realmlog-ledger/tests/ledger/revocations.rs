//! Long revocation logs: reading them in segments, and judging grants against the archive.

use std::sync::Arc;

use realmlog_core::EvidenceCache;
use realmlog_core::testing::TestOrganization;
use realmlog_ledger::*;
use realmlog_protocol::*;
use realmlog_store::disk::Disk;

use crate::fixture::{TestLedger, flip_bit, wait_until};

fn list_grants(indexes: std::ops::Range<u32>) -> Vec<GrantId> {
    indexes.map(|index| GrantId(Domain::Grant.hash(&index))).collect()
}

fn build_log(indexes: std::ops::Range<u32>) -> HashedSegment {
    let (organization, previous) = (OrganizationId::ZERO, EvidenceId::ZERO);
    let grants = list_grants(indexes);
    HashedSegment::new(RevocationSegment { organization, first_count: 1, previous, grants })
}

/// Stores `log` beside a fork, in segments from `first_segment_index` on and before that in the
/// records of earlier releases.
fn store_log(log: &HashedSegment, first_segment_index: usize) -> TestLedger {
    let ledger = TestLedger::new(LedgerKind::Mirror, |options| options.segment_bytes = 1 << 18);
    let objects = Vec::from_iter(log.list_objects().map(|(_, object)| object));
    // Records of the same length separate the chunks.
    for (index, (_, other)) in (0..objects.len()).step_by(701).zip(build_log(1..100).list_objects())
    {
        if index >= first_segment_index {
            ledger.enable_revocation_segments();
        }
        let chunk = &objects[index.saturating_sub(50)..objects.len().min(index + 701)];
        ledger.write_batch(|batch| batch.put_evidence(&[chunk, &[other]].concat()));
    }
    ledger
}

#[test]
fn a_closure_yields_the_unknown_suffix_of_a_log_in_bounded_batches() {
    let log = build_log(0..25_000);
    let (ids, objects): (Vec<_>, Vec<_>) = log.list_objects().unzip();
    for first_segment_index in [0, 12_000, usize::MAX] {
        let ledger = store_log(&log, first_segment_index);
        assert_eq!(ledger.read_revocation_segment(&ids[24_999], 30_000).unwrap().unwrap(), *log);
        let middle = ledger.read_revocation_segment(&ids[20_000], 9_999).unwrap().unwrap();
        assert_eq!(middle, *log.copy_range(10_002..20_001));
        for known_count in [0, 5, 24_000, 24_999] {
            let (roots, known_ids) = (&ids[24_999..], &ids[..known_count]);
            let stored_ids = std::collections::HashSet::<_>::from_iter(known_ids);
            let closures = [
                EvidenceClosure::find(&**ledger, roots, |id| known_ids.last() == Some(id)),
                EvidenceClosure::find_missing(&**ledger, roots, |id| stored_ids.contains(id)),
            ];
            for closure in closures {
                let batches = Vec::from_iter(closure.unwrap().map(|it| it.unwrap().into_objects()));
                assert!(batches.iter().all(|batch| batch.len() <= 8_192));
                assert!(batches.iter().flatten().map(|(_, it)| it).eq(&objects[known_count..]));
            }
        }
    }
}

#[test]
fn every_entry_of_a_segment_is_found_after_a_restart_and_after_a_rebuild() {
    let log = build_log(0..2_000);
    let mut ledger = store_log(&log, 700);
    let assert_entries = |ledger: &TestLedger| {
        for (id, object) in log.list_objects() {
            assert!(ledger.has_evidence(&id).unwrap());
            assert_eq!(ledger.get_evidence(&id).unwrap(), Some(object));
        }
        assert!(!ledger.has_evidence(&build_log(0..2_001).get_last_id()).unwrap());
        assert!(ledger.load_evidence(&log.get_ids()[1_900]).unwrap());
        let cache = ledger.get_evidence_cache();
        assert!(log.get_ids()[..=1_900].iter().all(|id| cache.contains_valid(id)));
    };
    assert_entries(&ledger);
    ledger.flush().unwrap();
    ledger.reopen().unwrap();
    assert_entries(&ledger);
    ledger.write_checkpoint("");
    ledger.reopen().unwrap();
    assert_entries(&ledger);

    ledger.close();
    ledger.list_files(".index").iter().for_each(|path| flip_bit(path, 100));
    ledger.reopen_or_substitute();
    if ledger.scrub_files(drop).is_err() {
        ledger.set_aside().unwrap();
        ledger.reopen_or_substitute();
    }
    assert_entries(&ledger);
}

#[test]
fn a_segment_is_stored_once_in_32_bytes_per_entry_and_only_after_its_predecessor() {
    let log = build_log(0..10_000);
    let ledger = TestLedger::new(LedgerKind::Mirror, |_| {});
    ledger.enable_revocation_segments();
    let result = ledger.begin_batch().put_revocations(&log.copy_range(1..10));
    assert!(matches!(result, Err(LedgerError::MissingEvidence(id)) if id == log.get_ids()[0]));

    for indexes in [0..3_000, 0..3_000, 100..2_000, 1_000..10_000] {
        ledger.write_batch(|batch| batch.put_revocations(&log.copy_range(indexes)));
    }

    ledger.flush().unwrap();
    let lengths = ledger.list_files(".records").into_iter().map(|it| it.metadata().unwrap().len());
    assert!((32 * 10_000..34 * 10_000).contains(&lengths.sum::<u64>()));
}

#[test]
fn a_mirror_writes_its_index_before_a_long_log_has_filled_its_checkpoint_bytes() {
    let ledger = TestLedger::new(LedgerKind::Mirror, |options| options.segment_bytes = 16 << 20);
    ledger.enable_revocation_segments();

    ledger.write_batch(|batch| batch.put_revocations(&build_log(0..1_100_000)));

    wait_until("an index file", || !ledger.list_files(".index").is_empty());
    assert!(!ledger.has_excess_unsaved_keys());
}

#[test]
fn a_bounded_load_reads_a_log_only_if_the_cache_lacks_few_of_its_entries() {
    let log = build_log(0..20_000);
    let (governed, mirror) = (TestLedger::new(LedgerKind::Governed, |_| {}), store_log(&log, 0));
    let ledgers = Ledgers { governed: Arc::clone(&governed), mirror: Arc::clone(&mirror) };

    assert!(!ledgers.load_small_evidence(&log.get_last_id()).unwrap());
    assert!(!mirror.get_evidence_cache().contains(&log.get_ids()[0]));
    assert!(ledgers.load_evidence(&log.get_ids()[15_000]).unwrap());
    assert!(ledgers.load_small_evidence(&log.get_last_id()).unwrap());
}

#[test]
fn archived_entries_revoke_a_grant_only_in_the_logs_that_hold_them() {
    check_archived_logs(0);
}

#[test]
fn logs_on_archived_branches_give_the_same_answers() {
    check_archived_logs(20_000);
}

/// Adds `fork_count` other forks both before and after the logs that it checks.
fn check_archived_logs(fork_count: u32) {
    let root = tempfile::tempdir().unwrap();
    let create_cache = || {
        let archive = DiskRevocationArchive::create(&root.path().join("index"), Disk::new());
        Arc::new(EvidenceCache::with_revocation_archive(Arc::new(archive.unwrap())))
    };
    let cache = create_cache();
    let mut keys = TestOrganization::new(1, &cache);
    let person = keys.add_person();
    let (agent, other) = (keys.add_agent(&person), keys.add_person());
    let extend_log = |base: AuthorityCheckpoint, grants: Vec<GrantId>| {
        let AuthorityCheckpoint {
            organization,
            revocation_count: count,
            revocation_hash: previous,
            ..
        } = base;
        let revocation_count = count + grants.len() as u64;
        let segment = RevocationSegment { organization, first_count: count + 1, previous, grants };
        let objects: Vec<_> = segment.list_objects().map(|(_, object)| object).collect();
        let revocation_hash = cache.verify_and_insert(&objects).pop().unwrap().0;
        AuthorityCheckpoint { revocation_count, revocation_hash, ..base }
    };
    let is_live = |checkpoint: &AuthorityCheckpoint, evidence_id| {
        let bundle = cache.get_bundle(evidence_id).unwrap();
        cache.resolve_checkpoint(checkpoint).unwrap().check_bundle(&bundle, 0).is_ok()
    };
    let before = extend_log(keys.control.get_checkpoint(), list_grants(0..15_000));
    assert!(is_live(&before, &agent.evidence_id));
    let add_forks = |first_index| {
        for index in first_index..first_index + fork_count {
            extend_log(before, list_grants(index..index + 1));
        }
    };
    add_forks(100_000);
    let revoked = extend_log(before, vec![person.grant_id]);
    let fork = extend_log(before, list_grants(15_000..30_000));
    let later = extend_log(revoked, list_grants(15_000..85_000));
    add_forks(200_000);

    let logs = [before, revoked, fork, later];
    assert_eq!(logs.map(|log| is_live(&log, &agent.evidence_id)), [true, false, true, false]);
    assert!(logs.iter().all(|log| is_live(log, &other.evidence_id)));
    let extends_revoked = |log| {
        cache
            .has_revocation_prefix(&log, revoked.revocation_count, &revoked.revocation_hash)
            .unwrap()
    };
    assert_eq!(logs.map(extends_revoked), [false, true, false, true]);
    assert!(!create_cache().contains(&before.revocation_hash));
}
