//! Archiving, erasure and release beside damaged, lost and restored objects.

use std::fs;
use std::path::PathBuf;

use realmlog_protocol::{EvidenceObject, MessageReference};

use super::*;
use crate::catalog::read_volume;
use crate::volume::{Part, Volume};
use crate::{ArchivedGrant, ErasureContext};

const NEXT_EPOCH: KeyEpoch = KeyEpoch { counter: 1, ..KEY_EPOCH };
const BODY_LENGTH: usize = 64;

impl Fixture {
    fn get_object_path(&self, volume: &Volume, part: Part) -> PathBuf {
        self.directory.path().join(self.station.id.to_string()).join(volume.get_name(part))
    }

    fn get_listed_path(&self, number: u64, part: Part) -> PathBuf {
        self.get_object_path(&read_volume(&self.ledger, number).unwrap(), part)
    }

    fn get_event_id(&self, number: u64) -> realmlog_protocol::EventId {
        let commit = self.ledger.read_commit_without_bodies(&self.realm.id, number).unwrap();
        commit.unwrap().entries[0].event.compute_id()
    }

    fn commit_redaction(&mut self, post_number: u64) {
        let message = MessageReference {
            author: self.owner.get_identity(),
            post: self.get_event_id(post_number),
        };
        let (circle, action) = (self.realm.get_root_circle(), Action::MessageRedact(message));
        let event = self.realm.build_event(&self.owner, circle, action);
        let entry = self.station.admit_event(event.sign(&self.owner.key));
        self.commit_entry(entry, TestRealm::build_default_body());
    }

    /// Writes the first volume twice, and returns the copy that the catalog does not list.
    async fn upload_unlisted_volume(&self) -> Volume {
        let mut volumes = Vec::new();
        for _ in 0..2 {
            let update = self.archive.prepare_update(&mut self.begin_round()).await;
            volumes.push(update.unwrap().unwrap());
        }
        let Ok([CatalogUpdate::AddVolume { volume, .. }, mut listing]) =
            <[_; 2]>::try_from(volumes)
        else {
            panic!("the first update adds no volume")
        };
        // No other attempt at the number of an adopted volume is deleted.
        if let CatalogUpdate::AddVolume { volume, .. } = &mut listing {
            volume.is_adopted = true;
        }
        assert!(self.apply_update(&listing, KEY_EPOCH));
        *volume
    }

    fn release_realm(&self) {
        let mut batch = self.ledger.begin_batch();
        Catalog::schedule_sweep(&self.ledger, &mut batch, self.realm.id).unwrap();
        batch.drop_realm(&self.realm.id).unwrap();
        batch.finish().unwrap();
    }
}

/// Returns whether the object at `path` has the body of post `index` of [`Fixture::commit_posts`].
fn has_body(path: &PathBuf, index: u8) -> bool {
    fs::read(path).unwrap().windows(BODY_LENGTH).any(|bytes| bytes == [index; BODY_LENGTH])
}

#[tokio::test]
async fn damaged_indexes_are_rebuilt_with_the_same_bytes() {
    let mut fixture = Fixture::new(1);
    fixture.commit_posts(17, BODY_LENGTH);
    fixture.write_round().await;
    let paths = [3, 15, 17].map(|number| fixture.get_listed_path(number, Part::Index));
    let originals = paths.each_ref().map(|path| fs::read(path).unwrap());
    fs::write(&paths[0], []).unwrap();
    fs::remove_file(&paths[1]).unwrap();
    fs::write(&paths[2], Vec::from_iter(originals[2].iter().map(|byte| byte ^ 1))).unwrap();

    fixture.commit_posts(16, BODY_LENGTH);
    fixture.write_round().await;
    let report = fixture.archive.verify_volumes(KEY_EPOCH, false, [].into()).await.unwrap();

    assert_eq!(report.damaged_volume_count, 0);
    assert!(paths.map(|path| fs::read(path).unwrap()) == originals);
}

#[tokio::test]
async fn lost_volume_fails_only_what_depends_on_it_and_is_found_again_after_a_merge() {
    let mut fixture = Fixture::new(1);
    fixture.commit_posts(5, BODY_LENGTH);
    fixture.write_round().await;
    let (source, realm) = (ArchiveSource(fixture.archive.clone()), fixture.realm.id);
    let directory = fixture.get_listed_path(3, Part::Index).with_file_name("");
    let moved_directory = fixture.directory.path().join("moved");
    fs::rename(&directory, &moved_directory).unwrap();
    fixture.commit_posts(12, BODY_LENGTH);
    [3, 4].into_iter().for_each(|number| fixture.commit_redaction(number));

    fixture.write_round().await;

    let find_event =
        |number| source.find_commits(&realm, RemoteKey::Event(fixture.get_event_id(number)));
    assert!(find_event(3).unwrap_err().contains("is missing"));
    assert!(source.read_commits(&realm, 3).is_err());
    assert_eq!(find_event(2).unwrap(), [2]);
    assert_eq!(source.read_commits(&realm, 4).unwrap()[0].number, 4);
    assert!(!has_body(&fixture.get_listed_path(4, Part::Messages), 3));
    while source.list_unverifiable_commits().is_empty() {
        assert!(!source.verify_copies(&vec![(realm, 0..20)]));
    }
    assert_eq!(source.list_unverifiable_commits(), [(realm, 3..4)]);
    assert!(source.verify_copies(&vec![(realm, 0..3), (realm, 4..20)]));

    fs::rename(&moved_directory, &directory).unwrap();
    fixture.write_round().await;
    assert_eq!(find_event(3).unwrap(), [3]);
    assert!(!has_body(&fixture.get_listed_path(3, Part::Messages), 2));
}

#[tokio::test]
async fn failed_upload_leaves_no_object() {
    let mut fixture = Fixture::new(1);
    fixture.commit_posts(14, BODY_LENGTH);
    fixture.write_round().await;
    let directory = fixture.get_listed_path(3, Part::Index).with_file_name("");
    fixture.commit_posts(1, BODY_LENGTH);
    // The manifest, which follows the other objects, then lacks its evidence.
    let mut round = fixture.begin_round();
    round.signer.checkpoint.revocation_hash.0.0 = [7; 32];

    fixture.archive.prepare_update(&mut round).await.unwrap_err();

    assert_eq!(directory.with_file_name("000000015").read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn location_without_a_listed_volume_is_written_only_once_it_is_accepted() {
    let mut fixture = Fixture::new(1);
    fixture.write_round().await;
    fs::remove_dir_all(fixture.get_listed_path(0, Part::Index).with_file_name("")).unwrap();
    fixture.commit_posts(1, BODY_LENGTH);

    let error = fixture.archive.prepare_update(&mut fixture.begin_round()).await.unwrap_err();
    assert!(error.to_string().contains("none of the station's 1 volumes"), "{error}");

    fixture.archive.accept_location().await.unwrap();
    fixture.write_round().await;
    assert_eq!(Catalog::read(&fixture.ledger).volume_count, 2);
}

#[tokio::test]
async fn verification_erases_bodies_that_a_restored_object_has_brought_back() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.commit_posts(3, BODY_LENGTH);
    fixture.write_round().await;
    let path = fixture.get_listed_path(0, Part::Messages);
    let original = fs::read(&path).unwrap();
    fixture.commit_redaction(2);
    fixture.write_round().await;
    let verify_restored_object = async || {
        fs::write(&path, &original).unwrap();
        let moved_realms = [(fixture.realm.id, 4)].into();
        fixture.archive.verify_volumes(KEY_EPOCH, false, moved_realms).await.unwrap();
        [1, 2].map(|index| has_body(&path, index))
    };

    assert_eq!(verify_restored_object().await, [false, true]);
    fixture.release_realm();
    fixture.write_round().await;
    assert_eq!(verify_restored_object().await, [false, false]);
}

#[tokio::test]
async fn redaction_and_transfer_reach_an_unlisted_volume() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.commit_posts(3, BODY_LENGTH);
    let volume = fixture.upload_unlisted_volume().await;
    let path = fixture.get_object_path(&volume, Part::Messages);
    fixture.commit_redaction(2);
    let (time, released_realms) = (fixture.realm.time, [].into());

    let context = ErasureContext { key_epoch: NEXT_EPOCH, secret: SECRET, time, released_realms };
    fixture.archive.erase_unlisted_bodies(context).await.unwrap();

    assert_eq!([1, 2].map(|index| has_body(&path, index)), [false, true]);
    // A backup may list the volume.
    let session = fixture.archive.begin_session().unwrap();
    session.verify_blocks(&volume, None, |_| Ok(())).await.unwrap();
    fixture.release_realm();
    fixture.write_round().await;
    assert!(!has_body(&path, 2));
}

#[tokio::test]
async fn manifests_repeat_evidence() {
    for (person_count, expected_copy_count) in [(1, 5), (300, 3)] {
        let mut fixture = Fixture::new(u64::MAX);
        (0..person_count).for_each(|_| drop(fixture.station.add_person()));
        let mut batch = fixture.ledger.begin_batch();
        batch.put_evidence(&fixture.station.evidence).unwrap();
        batch.finish().unwrap();
        let convert_grant = |object: &EvidenceObject| match object {
            EvidenceObject::Grant(part) => Some(ArchivedGrant {
                grant: part.grant.clone(),
                credential: Some(object.compute_id()),
                names: [None, None],
            }),
            _ => None,
        };
        let grants = Vec::from_iter(fixture.station.evidence.iter().filter_map(convert_grant));
        let expected_id = grants.last().unwrap().credential.unwrap();

        let mut copy_count = 0;
        for _ in 0..5 {
            let mut round = fixture.begin_round();
            round.set_grants(grants.clone());
            let update = fixture.archive.prepare_update(&mut round).await.unwrap().unwrap();
            assert!(fixture.apply_update(&update, KEY_EPOCH));
            let session = fixture.archive.begin_session().unwrap();
            let volume = session.read_last_volume().unwrap().unwrap();
            let evidence = session.read_manifest(volume.id).await.unwrap().evidence;
            copy_count +=
                evidence.iter().filter(|object| object.compute_id() == expected_id).count();
        }

        assert_eq!(copy_count, expected_copy_count, "person_count={person_count}");
    }
}

#[tokio::test]
async fn verification_and_body_search_continue_after_a_read_error() {
    let mut fixture = Fixture::new(u64::MAX);
    for _ in 0..3 {
        fixture.commit_posts(3, BODY_LENGTH);
        fixture.write_round().await;
    }
    for (number, part) in [(0, Part::Messages), (1, Part::Commits)] {
        // Reads of a link to itself fail with ELOOP.
        let path = fixture.get_listed_path(number, part);
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink(&path, &path).unwrap();
    }
    let (archive, realm) = (&fixture.archive, fixture.realm.id);

    for (first_number, expected_end) in [(0, 4), (4, 7), (7, 10)] {
        let skip =
            crate::DamageSkip { read_timeout: Default::default(), errors: Default::default() };
        let (_, end) = archive.list_missing_bodies(realm, first_number, Some(skip)).await.unwrap();
        assert_eq!(end, expected_end);
    }
    let result = archive.list_missing_bodies(realm, 0, None).await;
    assert!(matches!(result, Err(crate::ArchiveError::Damaged { .. })));
    let report = archive.verify_volumes(KEY_EPOCH, false, [].into()).await.unwrap();
    assert_eq!((report.damaged_volume_count, report.event_count), (2, 3));
}

#[tokio::test]
async fn manifest_and_its_copy_replace_each_other() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.commit_posts(1, BODY_LENGTH);
    fixture.write_round().await;
    let path = fixture.get_listed_path(0, Part::Manifest);
    let (original, id) = (fs::read(&path).unwrap(), read_volume(&fixture.ledger, 0).unwrap().id);
    let session = fixture.archive.begin_session().unwrap();

    for path in [path.with_extension("manifest-copy"), path] {
        fs::remove_file(&path).unwrap();

        let attempts = session.list_attempts("000000").await.unwrap();
        assert!(session.find_manifest(id, &attempts[&id]).await.unwrap().is_some());
        let report = fixture.archive.verify_volumes(KEY_EPOCH, false, [].into()).await.unwrap();
        assert_eq!(report.damaged_volume_count, 0);
        assert!(fs::read(&path).unwrap() == original);
    }
}
