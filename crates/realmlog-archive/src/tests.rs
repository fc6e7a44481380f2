//! Archives the log of one realm in a directory, and compares what the archive returns with it.

mod damaged_volumes;
mod unlisted_volumes;

use std::sync::Arc;
use std::time::Duration;

use realmlog_core::testing::{TestOrganization, TestRealm, TestSigner};
use realmlog_core::{EvidenceCache, SignaturePolicy, Verifier};
use realmlog_ledger::{Ledger, LedgerKind, LedgerOptions, RemoteHistory, RemoteKey};
use realmlog_protocol::{Action, Body, Entry, Hash, KeyEpoch, RealmId, Signable};
use realmlog_store::disk::Disk;
use tempfile::TempDir;

use crate::reading::ArchiveSource;
use crate::{
    Archive, ArchiveLocation, ArchiveOptions, Catalog, CatalogUpdate, Round, VolumeSigner,
};

const KEY_EPOCH: KeyEpoch = KeyEpoch { root_generation: 0, counter: 0 };
const SECRET: Hash = Hash([7; 32]);

pub fn open_archive(round_bytes: u64) -> (TempDir, Arc<Archive>, Arc<Ledger>) {
    open_archive_with_retention(round_bytes, None)
}

fn open_archive_with_retention(
    round_bytes: u64,
    message_retention: Option<Duration>,
) -> (TempDir, Arc<Archive>, Arc<Ledger>) {
    let directory = TempDir::new().unwrap();
    let (path, options) = (directory.path().join("ledger"), LedgerOptions::default());
    let ledger =
        Ledger::open(&path, LedgerKind::Governed, Arc::default(), Disk::new(), options).unwrap();
    let (min_local_history, interval) = (Duration::ZERO, Duration::ZERO);
    let options = ArchiveOptions { min_local_history, interval, round_bytes };
    ledger.set_retention_policy(
        message_retention.map(realmlog_ledger::RetentionPolicy::from_period).unwrap_or_default(),
    );
    let location = ArchiveLocation::Directory(directory.path().to_owned());
    let archive =
        Archive::open(&location, TestOrganization::new(1, &Arc::default()).id, options, &ledger)
            .unwrap();
    (directory, archive, ledger)
}

struct Fixture {
    archive: Arc<Archive>,
    ledger: Arc<Ledger>,
    cache: Arc<EvidenceCache>,
    station: TestOrganization,
    owner: TestSigner,
    realm: TestRealm,
    directory: TempDir,
}

impl Fixture {
    fn new(round_bytes: u64) -> Self {
        Self::with_retention(round_bytes, None)
    }

    fn with_retention(round_bytes: u64, message_retention: Option<Duration>) -> Self {
        let (directory, archive, ledger) =
            open_archive_with_retention(round_bytes, message_retention);
        let cache = Arc::default();
        let mut station = TestOrganization::new(1, &cache);
        let owner = station.add_person();
        let genesis = TestRealm::build_genesis(station.id, &owner);
        let realm = TestRealm::new(RealmId(genesis.compute_hash()), &station);
        let mut batch = ledger.begin_batch();
        batch.put_evidence(&station.evidence).unwrap();
        batch.finish().unwrap();
        let entry = station.admit_event(genesis.sign(&owner.key));
        let mut fixture = Self { archive, ledger, cache, station, owner, realm, directory };
        fixture.commit_entry(entry, TestRealm::build_default_body());
        fixture
    }

    fn commit_entry(&mut self, entry: Entry, body: Body) {
        self.realm.commit_entries(vec![entry.clone()]).remove(0).unwrap();
        let body = entry.event.body.map(|_| body);
        let verified = Verifier::new(&self.cache, SignaturePolicy::Trusted)
            .verify_entries(vec![entry])
            .remove(0)
            .unwrap();
        let mut batch = self.ledger.begin_batch();
        let entries = vec![(verified, body)];
        batch
            .build_commit(&self.realm.id, &self.station.id, self.realm.time, None, entries)
            .unwrap();
        batch.finish().unwrap();
    }

    fn commit_posts(&mut self, count: usize, body_length: usize) {
        for index in 0..count {
            let body = Body::new(vec![index as u8; body_length]);
            let mut event = self.realm.build_event(
                &self.owner,
                self.realm.get_root_circle(),
                Action::MessagePost,
            );
            event.body = Some(body.compute_digest());
            self.commit_entry(self.station.admit_event(event.sign(&self.owner.key)), body);
        }
    }

    fn apply_update(&self, update: &CatalogUpdate, key_epoch: KeyEpoch) -> bool {
        let mut batch = self.ledger.begin_batch();
        let is_applied = update.apply(&self.ledger, &mut batch, Some(key_epoch)).unwrap();
        batch.finish().unwrap();
        is_applied
    }

    fn begin_round(&self) -> Round {
        let signer = VolumeSigner {
            signing_key: self.station.station_key.clone(),
            identity: self.station.identity.clone(),
            checkpoint: self.station.control.get_checkpoint(),
            secret: SECRET,
            read_generation: |_, _| Default::default(),
        };
        Round::new(self.realm.time, self.realm.time, signer)
    }

    async fn write_round(&self) {
        let mut round = self.begin_round();
        while let Some(update) = self.archive.prepare_update(&mut round).await.unwrap() {
            assert!(self.apply_update(&update, KEY_EPOCH));
        }
    }

    /// Reads every block, in order or backwards, and finds the first event of each.
    fn assert_archived_log(&self, is_descending: bool) {
        let (source, realm, mut expected) =
            (ArchiveSource(self.archive.clone()), &self.realm.id, Vec::new());
        let collect_commit = |commit| {
            expected.push(commit);
            true
        };
        self.ledger.visit_commits(realm, 0, collect_commit).unwrap();
        let mut unread = 0..expected.len();
        while !unread.is_empty() {
            let number = if is_descending { unread.end - 1 } else { unread.start };
            let commits = source.read_commits(realm, number as u64).unwrap();
            let block = commits[0].number as usize..commits[0].number as usize + commits.len();
            assert!(
                block.contains(&number) && commits == expected[block.clone()],
                "commit {number}"
            );
            let key = RemoteKey::Event(commits[0].entries[0].0.event.compute_id());
            assert_eq!(source.find_commits(realm, key).unwrap(), [block.start as u64]);
            unread = if is_descending { unread.start..block.start } else { block.end..unread.end };
        }
    }
}

#[tokio::test]
async fn every_commit_is_found_across_merged_indexes() {
    let mut fixture = Fixture::new(1);
    fixture.commit_posts(35, 10);

    fixture.write_round().await;

    assert_eq!(Catalog::read(&fixture.ledger).volume_count, 36);
    fixture.assert_archived_log(false);
    assert_eq!(
        fixture.archive.verify_volumes(KEY_EPOCH, false, [].into()).await.unwrap().event_count,
        36
    );
}

#[tokio::test]
async fn every_commit_is_found_in_volumes_of_many_blocks_and_groups() {
    for is_descending in [false, true] {
        let mut fixture = Fixture::new(u64::MAX);
        fixture.commit_posts(1000, 10);
        fixture.write_round().await;
        fixture.commit_posts(70, 300_000);
        fixture.commit_posts(1100, 10);

        fixture.write_round().await;

        assert_eq!(Catalog::read(&fixture.ledger).volume_count, 3);
        fixture.assert_archived_log(is_descending);
    }
}

#[tokio::test]
async fn volumes_of_deposed_leaders_are_refused_and_deleted() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.commit_posts(3, 10);
    let mut updates = Vec::new();
    for _ in 0..2 {
        let mut round = fixture.begin_round();
        updates.push(fixture.archive.prepare_update(&mut round).await.unwrap().unwrap());
    }

    assert!(!fixture.apply_update(&updates[0], KeyEpoch { counter: 1, ..KEY_EPOCH }));
    assert!(fixture.apply_update(&updates[1], KEY_EPOCH));
    assert!(!fixture.apply_update(&updates[0], KEY_EPOCH));

    let count_unlisted = async || {
        fixture
            .archive
            .verify_volumes(KEY_EPOCH, false, [].into())
            .await
            .unwrap()
            .unlisted_object_count
    };
    assert_eq!(count_unlisted().await, 5);
    fixture.write_round().await;
    assert_eq!(count_unlisted().await, 0);
    fixture.assert_archived_log(false);
}

#[tokio::test]
async fn failed_attempt_is_deleted_although_nothing_is_left_to_archive() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.commit_posts(3, 10);
    let commit_time = fixture.realm.time;
    fixture.archive.prepare_update(&mut fixture.begin_round()).await.unwrap();

    fixture.realm.time = commit_time - 1;
    fixture.write_round().await;

    let report = fixture.archive.verify_volumes(KEY_EPOCH, false, [].into()).await.unwrap();
    let unlisted_count = report.unlisted_object_count + report.preserved_object_count;
    assert_eq!((report.volume_count, report.event_count, unlisted_count), (1, 0, 0));
    fixture.realm.time = commit_time;
    fixture.write_round().await;
    fixture.assert_archived_log(false);
}

#[tokio::test]
async fn future_commits_are_archived_and_postpone_no_other_expiry() {
    let mut fixture = Fixture::with_retention(u64::MAX, Some(Duration::from_secs(60)));
    let station_time = fixture.realm.time;
    fixture.realm.time += 365 * 86_400_000;
    fixture.commit_posts(2, 64);
    let owner = fixture.station.add_person();
    let genesis = TestRealm::build_genesis(fixture.station.id, &owner);
    let other_realm = TestRealm::new(RealmId(genesis.compute_hash()), &fixture.station);
    let future_realm = std::mem::replace(&mut fixture.realm, other_realm).id;
    let mut batch = fixture.ledger.begin_batch();
    batch.put_evidence(&fixture.station.evidence).unwrap();
    batch.finish().unwrap();
    let entry = fixture.station.admit_event(genesis.sign(&owner.key));
    fixture.owner = owner;
    fixture.commit_entry(entry, TestRealm::build_default_body());
    fixture.commit_posts(1, 64);

    fixture.write_round().await;
    assert_eq!(fixture.ledger.count_remote_commits(&future_realm), 3);

    fixture.realm.time = station_time + 60_000;
    fixture.write_round().await;
    let source = ArchiveSource(fixture.archive.clone());
    let has_body = |realm| {
        let commit = source.read_commits(&realm, 1).unwrap().pop().unwrap();
        commit.entries[0].1.get_present().is_some()
    };
    assert_eq!([fixture.realm.id, future_realm].map(has_body), [false, true]);
}

#[tokio::test]
async fn volume_expires_before_an_earlier_one_with_younger_commits() {
    let mut fixture = Fixture::with_retention(u64::MAX, Some(Duration::from_secs(60)));
    fixture.commit_posts(1, 64);
    let update = fixture.archive.prepare_update(&mut fixture.begin_round()).await;
    let mut update = update.unwrap().unwrap();
    if let CatalogUpdate::AddVolume { volume, .. } = &mut update {
        volume.cutoff_time += 50_000;
    }
    assert!(fixture.apply_update(&update, KEY_EPOCH));
    fixture.commit_posts(1, 64);
    fixture.write_round().await;
    let (source, realm) = (ArchiveSource(fixture.archive.clone()), fixture.realm.id);
    let has_body = |number| {
        let commit = source.read_commits(&realm, number).unwrap().pop().unwrap();
        commit.entries[0].1.get_present().is_some()
    };
    assert!(has_body(2));

    fixture.realm.time += 60_000;
    fixture.write_round().await;

    assert_eq!([2, 1].map(has_body), [false, true]);
    let report = fixture.archive.verify_volumes(KEY_EPOCH, false, [].into()).await.unwrap();
    assert_eq!(report.damaged_volume_count, 0);
}

#[tokio::test]
async fn message_that_expired_after_the_last_volume_is_not_listed_as_missing() {
    for (min_age_ms, expected_count) in [(59_000, 1), (61_000, 0)] {
        let mut fixture = Fixture::with_retention(u64::MAX, Some(Duration::from_secs(60)));
        fixture.commit_posts(1, 64);
        fixture.write_round().await;
        let min_time = fixture.realm.time + min_age_ms;
        fixture.realm.time += 61_000;
        fixture.write_round().await;
        fixture.ledger.set_retention_clock(Box::new(move || Some(min_time..=u64::MAX)));

        let result = fixture.archive.list_missing_bodies(fixture.realm.id, 1, None).await;

        assert_eq!(result.unwrap().0.len(), expected_count, "min_age_ms = {min_age_ms}");
    }
}
