//! A ledger whose released history has redactions that no index entry covers, as version 0.1 left them.

use std::sync::Arc;

use realmlog_core::testing::{TestOrganization, TestRealm};
use realmlog_core::{SignaturePolicy, Verifier};
use realmlog_protocol::{Action, ExpectedVersion, MessageReference, Signable};
use realmlog_store::disk::Disk;

use super::*;
use crate::remote::ChunkStub;
use crate::{LedgerOptions, RemoteCommit, RemoteHistory, RemoteKey};

struct MemorySource(Vec<RemoteCommit>);

impl RemoteHistory for MemorySource {
    fn read_commits(&self, _: &RealmId, _: u64) -> Result<Vec<RemoteCommit>, String> {
        Ok(self.0.clone())
    }

    fn find_commits(&self, _: &RealmId, _: RemoteKey) -> Result<Vec<u64>, String> {
        Ok(self.0.iter().map(|commit| commit.number).collect())
    }
}

fn wait_until(description: &str, condition: impl Fn() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed().as_secs() < 60, "timeout: {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn upgrade_redacts_released_values_that_are_not_current() {
    let (directory, cache, disk) = (tempfile::tempdir().unwrap(), Arc::default(), Disk::new());
    let options = LedgerOptions {
        span_bytes: 1,
        min_local_history: Duration::ZERO,
        maintenance_interval: Duration::from_millis(10),
        ..LedgerOptions::default()
    };
    let ledger =
        Ledger::open(directory.path(), LedgerKind::Governed, Arc::default(), disk.clone(), options)
            .unwrap();
    let mut station = TestOrganization::new(1, &cache);
    let (owner, other) = (station.add_person(), station.add_person());
    let mut event = TestRealm::build_genesis(station.id, &owner);
    let mut realm = TestRealm::new(RealmId(event.compute_hash()), &station);
    let (circle, mut batch) = (realm.get_root_circle(), ledger.begin_batch());
    batch.put_evidence(&station.evidence).unwrap();
    for _ in 0..4 {
        let body = event.body.map(|_| TestRealm::build_default_body());
        let entry = station.admit_event(event.sign(&owner.key));
        realm.commit_entries(vec![entry.clone()]).remove(0).unwrap();
        let verified =
            Verifier::new(&cache, SignaturePolicy::Trusted).verify_entries(vec![entry]).remove(0);
        batch
            .build_commit(&realm.id, &station.id, realm.time, None, vec![(verified.unwrap(), body)])
            .unwrap();
        let action = Action::RecordPut {
            key: Default::default(),
            expected: ExpectedVersion::Any,
            hold_until: Default::default(),
            override_hold: false,
        };
        event = realm.build_event(&owner, circle, action);
    }
    batch.extend_remote_prefix(&realm.id, 4, Some(3)).unwrap();
    batch.finish().unwrap();
    let mut commits = Vec::new();
    ledger
        .visit_commits(&realm.id, 0, |commit| {
            commits.push(commit);
            true
        })
        .unwrap();
    let puts = [1, 2, 3].map(|number| commits[number].entries[0].0.event.clone());
    // The second redaction names another author, and the third the current value.
    let redactions = puts.iter().zip([&owner, &other, &owner]).map(|(put, author)| {
        let message = MessageReference { author: author.get_identity(), post: put.compute_id() };
        (message.post, message.compute_message_id(realm.id, circle))
    });
    let content = ledger.shared.lock_content();
    let realm_start =
        content.inspect_realm(&realm.id, |it| it.summary.view.start_location).unwrap();
    let stub = ChunkStub { realm_start, redactions: redactions.collect(), ..ChunkStub::default() };
    SideRecord::Stub(stub).append(&mut content.store.lock_writer());
    content.update_realm(&realm.id, |it| it.record_redaction());
    ledger.set_remote_history(Arc::new(MemorySource(commits)));
    disk.get_budget().set_usage(u64::MAX, 1 << 40);
    wait_until("the puts are released", || {
        ledger.begin_checkpoint(Default::default()).write().unwrap();
        ledger.confirm_remote_prefixes(ledger.mark_remote_prefixes());
        ledger.find_local_basis(&realm.id, &puts[2].compute_id()).unwrap().is_none()
    });

    content.state.lock().metadata.remove(METADATA_NAME);
    content.queue_legacy_redactions();

    let is_empty = |name: &&str| ledger.list_realm_metadata(name).is_empty();
    wait_until("the pass ends", || [METADATA_NAME, LOOKUPS_METADATA_NAME].iter().all(is_empty));
    assert!(ledger.list_legacy_erasures().contains(&(realm.id, puts[0].compute_id())));
    assert_eq!(puts.map(|put| ledger.is_redacted(&realm.id, &put).unwrap()), [true, false, false]);
}
