//! Building and verifying event proofs.

use realmlog_audit::EventProof;
use realmlog_protocol::{RealmId, decode, encode};

use crate::fixture::Fixture;

#[test]
fn proof_of_any_event_is_small_and_names_its_chain_and_position() {
    let mut fixture = Fixture::new(200);
    let mut commits = Vec::new();
    for round in 0..30 {
        if round == 20 {
            fixture.transfer_realm();
        }
        fixture.start_generation(round / 10);
        commits.push((fixture.commit_posts(3), fixture.realm.get_head().header.number));
    }
    fixture.mirror_commits();

    for (event_ids, commit_number) in commits {
        for (entry_index, event_id) in (0..).zip(event_ids) {
            let bytes =
                fixture.get_source().prove_event(&event_id, true).unwrap().encode_file().unwrap();
            assert!(bytes.len() < 5000, "the proof has {} bytes", bytes.len());
            let (_, report) = EventProof::verify_file(fixture.realm.id, &bytes[..]).unwrap();
            assert_eq!(
                (report.event_id, report.commit_number, report.entry_index),
                (event_id, commit_number, entry_index)
            );
            let grant_ids: Vec<_> = report.chain.iter().map(|link| link.grant_id).collect();
            assert_eq!(grant_ids, [fixture.owner.grant_id, fixture.agent.grant_id]);
            assert_eq!(report.station, fixture.second_station.id);
        }
    }
}

#[test]
fn every_byte_of_a_proof_is_covered_by_a_hash_or_signature() {
    let mut fixture = Fixture::new(1);
    let event_id = fixture.commit_posts(3)[1];
    fixture.transfer_realm();
    fixture.commit_posts(1);
    fixture.mirror_commits();
    let (realm, proof) =
        (fixture.realm.id, fixture.get_source().prove_event(&event_id, true).unwrap());
    assert!(proof.verify(realm).is_ok() && proof.verify(RealmId::ZERO).is_err());
    assert!(EventProof { transfers: Vec::new(), ..proof.clone() }.verify(realm).is_err());
    let certificate = fixture.first_station.sign_leaf(fixture.realm.get_head().hash);
    assert!(EventProof { certificate, ..proof.clone() }.verify(realm).is_err());

    let original = encode(&proof);
    for offset in 0..original.len() {
        let mut bytes = original.clone();
        bytes[offset] ^= 1 << (offset % 8);
        let is_accepted =
            decode::<EventProof>(&bytes).is_ok_and(|proof| proof.verify(realm).is_ok());
        assert!(!is_accepted, "offset {offset}");
    }
}
