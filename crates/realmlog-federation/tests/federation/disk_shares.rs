//! On a nearly full disk, no organization's data displaces that of the others.

use std::sync::Arc;
use std::time::Duration;

use realmlog_core::testing::{TestOrganization, TestRealm};
use realmlog_federation::RealmCondition;
use realmlog_federation::wire::{MAX_REQUEST_ITEMS, Message};
use realmlog_ledger::RedactionChain;
use realmlog_protocol::{Action, EventId, EvidenceObject, Hash, MessageReference, Signable};

use crate::support::{Consortium, Organization, wait_until};

const LIMIT_BYTES: u64 = 100_000;
/// Leaves a share of 9,000 bytes.
const USED_BYTES: u64 = 81_000;

/// Returns a realm of station 0 and one of station 2. The disk of their member 1 is nearly full.
async fn start_nearly_full_member() -> (Consortium, [TestRealm; 2]) {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let mut realms = [0, 2].map(|station| consortium.create_realm(station, &[1]));
    consortium.commit_posts(&mut realms[1], 2, 100);
    for realm in &realms {
        consortium.wait_for_head(realm, &[1]).await;
    }
    let member = consortium.get_gateway(1);
    // Waits for the listeners of the last batch.
    drop(member.ledgers.mirror.begin_batch());
    member.ledgers.mirror.sync().unwrap();
    member.disk.get_budget().set_usage(USED_BYTES, LIMIT_BYTES);
    (consortium, realms)
}

#[tokio::test]
async fn only_the_busy_station_pauses_and_it_resumes_with_space() {
    let (consortium, [mut busy, mut quiet]) = start_nearly_full_member().await;
    let member = consortium.get_gateway(1);
    consortium.commit_posts(&mut busy, 0, 200);
    consortium.wait_for_head(&busy, &[1]).await;
    let paused_number = member.get_head_number(&busy);

    consortium.commit_posts(&mut busy, 0, 1);
    consortium.commit_posts(&mut quiet, 2, 1);

    consortium.wait_for_head(&quiet, &[1]).await;
    wait_until("the busy realm reports its pause", || {
        matches!(member.get_condition(&busy), Some(RealmCondition::CatchingUp { last_error: Some(error), .. }) if error.contains("share"))
    })
    .await;
    assert_eq!(member.get_head_number(&busy), paused_number);
    member.disk.get_budget().set_usage(0, LIMIT_BYTES);
    consortium.wait_for_head(&busy, &[1]).await;
}

#[tokio::test]
async fn missed_commits_use_the_share_if_the_mirror_can_drop_nothing() {
    let mut consortium = Consortium::start(&[1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    consortium.commit_posts(&mut realm, 0, 3_000);
    consortium.wait_for_head(&realm, &[1]).await;
    let member = consortium.get_gateway(1);
    member.ledgers.mirror.sync().unwrap();
    // The mirror is more than a tenth of this budget.
    let limit_bytes = 9 * member.ledgers.mirror.measure_disk_usage().unwrap();
    member.disk.get_budget().set_usage(limit_bytes * 81 / 100, limit_bytes);

    consortium.block_links(0, &[1]);
    let Organization { keys, person, .. } = &mut consortium.organizations[0];
    for _ in 0..130 {
        let agent = keys.add_agent(person);
        realm.submit_action(&agent, keys, realm.get_root_circle(), Action::MessagePost).unwrap();
    }
    consortium.commit_at_station(&mut realm, 0);
    consortium.block_links(0, &[]);

    // History waits this long for the mirror to drop commits.
    tokio::time::sleep(Duration::from_secs(10)).await;
    consortium.wait_for_head(&realm, &[1]).await;
}

/// Closes `realm`, and adds `count` redactions of absent posts to the list of its `station`.
fn close_with_redactions(
    consortium: &Consortium,
    realm: &mut TestRealm,
    station: usize,
    count: usize,
) {
    let (root, owner) = (realm.get_root_circle(), &consortium.organizations[station]);
    consortium.append_action(realm, station, root, Action::RealmClose);
    consortium.commit_at_station(realm, station);
    let mut batch = consortium.get_gateway(station).ledgers.governed.begin_batch();
    for index in 0..count {
        let (author, post) = (
            owner.person.get_identity(),
            EventId(Hash(std::array::from_fn(|offset| index.to_le_bytes()[offset % 2]))),
        );
        let action = Action::MessageRedact(MessageReference { author, post });
        let event = realm.build_event(&owner.person, root, action).sign(&owner.person.key);
        batch.store_closed_redaction(&owner.keys.admit_event(event)).unwrap();
    }
    batch.finish().unwrap();
}

#[tokio::test]
async fn redactions_of_a_closed_realm_count_against_the_share() {
    let (consortium, [mut busy, mut quiet]) = start_nearly_full_member().await;
    let mirror = &consortium.get_gateway(1).ledgers.mirror;
    let count_redactions =
        |realm: &TestRealm| mirror.get_closed_redactions(&realm.id).count as usize;

    close_with_redactions(&consortium, &mut busy, 0, 4 * MAX_REQUEST_ITEMS);
    wait_until("the first page is stored", || count_redactions(&busy) > 0).await;
    close_with_redactions(&consortium, &mut quiet, 2, 1);

    wait_until("the quiet realm has its redaction", || count_redactions(&quiet) == 1).await;
    assert!(count_redactions(&busy) < 2 * MAX_REQUEST_ITEMS);
}

#[tokio::test]
async fn byte_quota_stops_redactions_within_one_page() {
    let mut consortium = Consortium::start(&[1, 1]);
    consortium.organizations[1].config.mirror_policy.max_bytes_per_station = Some(100_000);
    consortium.restart_node(1, 0, true).await;
    let mut realm = consortium.create_realm(0, &[1]);
    close_with_redactions(&consortium, &mut realm, 0, 4 * MAX_REQUEST_ITEMS);

    let member = consortium.get_gateway(1);
    wait_until("the policy refuses the realm", || {
        matches!(member.get_condition(&realm), Some(RealmCondition::RefusedByPolicy { .. }))
    })
    .await;
    let redaction_count = member.ledgers.mirror.get_closed_redactions(&realm.id).count;
    assert!(redaction_count < 2 * MAX_REQUEST_ITEMS as u64, "{redaction_count} are stored");
}

#[tokio::test]
async fn member_cannot_replace_a_lost_redaction_with_another() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let mut realm = consortium.create_realm(0, &[1, 2]);
    close_with_redactions(&consortium, &mut realm, 0, 0);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    consortium.connect_all(&[0, 1, 2]).await;
    consortium.block_links(0, &[1, 2]);
    let Organization { person, keys, .. } = &consortium.organizations[0];
    let [hidden, substitute] = [1, 2].map(|byte| {
        let (author, post) = (person.get_identity(), EventId(Hash([byte; 32])));
        let action = Action::MessageRedact(MessageReference { author, post });
        keys.admit_event(
            realm.build_event(person, realm.get_root_circle(), action).sign(&person.key),
        )
    });
    let (node, source) = (consortium.get_gateway(1), &consortium.get_gateway(2).ledgers.mirror);
    let mut batch = source.begin_batch();
    batch.store_closed_redaction(&substitute).unwrap();
    batch.finish().unwrap();

    let served_chain = RedactionChain::default().append_redaction(&hidden.event);
    for _ in 0..20 {
        node.federation.request_lost_redactions(realm.id, served_chain);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(node.ledgers.mirror.get_closed_redactions(&realm.id).count, 0);

    let matching_chain = source.get_redaction_chain(&realm.id);
    wait_until("a list that matches the floor is stored", || {
        node.federation.request_lost_redactions(realm.id, matching_chain);
        node.ledgers.mirror.get_redaction_chain(&realm.id) == matching_chain
    })
    .await;
}

#[tokio::test]
async fn pushed_evidence_counts_against_the_share_of_its_sender() {
    let (consortium, [mut realm, _]) = start_nearly_full_member().await;
    let mirror = &consortium.get_gateway(1).ledgers.mirror;
    let is_stored = |object: &EvidenceObject| mirror.has_evidence(&object.compute_id()).unwrap();
    let push_objects = async |sender, objects: &[EvidenceObject]| {
        let message = Message::Evidence(objects.iter().cloned().map(Arc::new).collect());
        consortium.send_message(sender, 1, &message).await;
    };
    let invented = TestOrganization::new(100, &Arc::default());
    let roots = invented.build_root_forks(2);
    let (lineage, forks) = roots.split_at(roots.len() - 2);
    consortium.connect_all(&[0, 1, 2]).await;

    push_objects(0, &[&invented.evidence, lineage].concat()).await;
    push_objects(0, &forks[..1]).await;
    // The commit follows both pushes on their session.
    consortium.commit_posts(&mut realm, 0, 1);
    consortium.wait_for_head(&realm, &[1]).await;
    wait_until("the first push is stored", || lineage.iter().all(is_stored)).await;
    push_objects(2, &forks[1..]).await;

    wait_until("the other sender's push is stored", || is_stored(&forks[1])).await;
    assert!(!is_stored(&forks[0]));
}
