//! A station whose archive has volumes of a history that its state lacks.

use std::process::Command;

use super::*;

const ROUND_BYTES: u64 = 1 << 20;

/// Returns a station that has only the first commit, beside the archive of `original`.
fn create_rolled_back_station(original: &Fixture) -> Fixture {
    let fixture = Fixture::new(ROUND_BYTES);
    let objects = original.directory.path().join(original.station.id.to_string());
    let mut command = Command::new("cp");
    assert!(
        command.arg("-R").arg(objects).arg(fixture.directory.path()).status().unwrap().success()
    );
    fixture
}

async fn describe_proof(fixture: &Fixture) -> Option<String> {
    let certificate = fixture.begin_round().signer.identity.certificate;
    let proof = fixture.archive.find_rollback_proof(certificate, KEY_EPOCH, [].into()).await;
    proof.unwrap().map(|proof| proof.to_string())
}

async fn count_preserved_objects(fixture: &Fixture) -> u64 {
    let next_epoch = KeyEpoch { counter: 1, ..KEY_EPOCH };
    let report = fixture.archive.verify_volumes(next_epoch, true, [].into()).await.unwrap();
    report.preserved_object_count
}

#[tokio::test]
async fn volume_with_a_lost_commit_proves_a_rollback_and_survives_a_round() {
    let mut original = Fixture::new(ROUND_BYTES);
    original.commit_posts(2, 10);
    original.write_round().await;
    let fixture = create_rolled_back_station(&original);

    assert!(describe_proof(&fixture).await.unwrap().contains("has commit 2 of realm"));
    fixture.write_round().await;

    assert_eq!(count_preserved_objects(&fixture).await, 5);
}

#[tokio::test]
async fn volume_with_a_lost_revocation_proves_a_rollback_and_survives_a_round() {
    let mut original = Fixture::new(ROUND_BYTES);
    let person = original.station.add_person();
    original.station.revoke_grant(None, person.grant_id).unwrap();
    let mut batch = original.ledger.begin_batch();
    batch.put_evidence(&original.station.evidence).unwrap();
    batch.finish().unwrap();
    original.write_round().await;
    let fixture = create_rolled_back_station(&original);

    assert!(describe_proof(&fixture).await.unwrap().contains("has a revocation"));
    fixture.write_round().await;

    assert_eq!(count_preserved_objects(&fixture).await, 4);
}

#[tokio::test]
async fn second_unlisted_volume_proves_a_rollback_and_a_failed_upload_does_not() {
    let mut original = Fixture::new(ROUND_BYTES);
    original.write_round().await;
    assert_eq!(describe_proof(&create_rolled_back_station(&original)).await, None);

    original.commit_posts(1, 10);
    original.write_round().await;

    let proof = describe_proof(&create_rolled_back_station(&original)).await.unwrap();
    assert!(proof.contains("follows volume 0"), "{proof}");
}

#[tokio::test]
async fn unlisted_volume_is_preserved_for_as_long_as_the_log_lacks_one_of_its_bodies() {
    let mut original = Fixture::new(ROUND_BYTES);
    original.commit_posts(1, 10);
    original.write_round().await;
    let (fixture, realm) = (create_rolled_back_station(&original), original.realm.id);
    let body = original.ledger.read_commit(&realm, 1).unwrap().unwrap().bodies.remove(0).unwrap();
    let run = original.realm.take_run(&original.station).run;
    let commits = Verifier::restore_run(&fixture.cache, run).ok().unwrap();
    let mut batch = fixture.ledger.begin_batch();
    assert_eq!(batch.apply_commits(&realm, commits, Vec::new(), None).unwrap().applied_count, 1);
    batch.finish().unwrap();

    assert_eq!(count_preserved_objects(&fixture).await, 5);
    let mut batch = fixture.ledger.begin_batch();
    let position = realmlog_protocol::Cursor { commit_number: 1, entry_index: 0 };
    assert!(batch.put_body(&realm, position, body).unwrap());
    batch.finish().unwrap();
    assert_eq!(count_preserved_objects(&fixture).await, 0);
}
