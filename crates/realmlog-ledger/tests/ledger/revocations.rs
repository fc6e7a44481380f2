//! Long revocation logs: reading them in segments, and judging grants against the archive.

use std::sync::Arc;

use realmlog_core::EvidenceCache;
use realmlog_core::testing::TestOrganization;
use realmlog_ledger::*;
use realmlog_protocol::*;
use realmlog_store::disk::Disk;

use crate::fixture::TestLedger;

fn list_grants(indexes: std::ops::Range<u32>) -> Vec<GrantId> {
    indexes.map(|index| GrantId(Domain::Grant.hash(&index))).collect()
}

#[test]
fn a_closure_yields_the_unknown_suffix_of_a_log_in_bounded_batches() {
    let ledger = TestLedger::new(LedgerKind::Mirror, |options| options.segment_bytes = 1 << 18);
    let (organization, previous) = (OrganizationId::ZERO, EvidenceId::ZERO);
    let log = RevocationSegment {
        organization,
        first_count: 1,
        previous,
        grants: list_grants(0..25_000),
    };
    let fork = RevocationSegment { grants: list_grants(1..100), ..log.clone() };
    let (ids, objects): (Vec<_>, Vec<_>) = log.list_objects().unzip();
    // Records of the same length separate the chunks.
    for (chunk, (_, other)) in objects.chunks(701).zip(fork.list_objects()) {
        ledger.write_batch(|batch| batch.put_evidence(&[chunk, &[other]].concat()));
    }
    assert_eq!(ledger.read_revocation_segment(&ids[24_999], 30_000).unwrap(), Some(log));
    for known_count in [0, 5, 24_000, 24_999] {
        let known_ids = std::collections::HashSet::<_>::from_iter(&ids[..known_count]);
        let closure = EvidenceClosure::find(&**ledger, &[ids[24_999]], |id| known_ids.contains(id));
        let batches: Vec<_> = closure.unwrap().map(Result::unwrap).collect();
        assert!(batches.iter().all(|batch| batch.len() <= 8_192));
        assert!(batches.iter().flatten().map(|(_, object)| object).eq(&objects[known_count..]));
    }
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
