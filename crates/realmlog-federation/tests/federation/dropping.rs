//! A mirror that drops history, and reads it from its peers.

use std::time::Duration;

use realmlog_core::testing::TestRealm;
use realmlog_core::{SignaturePolicy, Verifier};
use realmlog_ledger::{
    BodyStatus, EntryAccess, EntryRequest, HistoryRequest, Ledger, LedgerError, RunInput,
    StoredEntry, allow_remote_wait,
};
use realmlog_protocol::{
    Action, CircleId, Cursor, EventId, Hash, MessageReference, Role, Signable,
};
use realmlog_store::disk::DiskFaults;

use crate::forged_history::transfer_with_conflicting_handoff;
use crate::support::{Consortium, Node, Organization, wait_until};

/// Restarts the nodes of organization `index` with small spans, and with a short disk if `is_short`.
pub async fn enable_dropping(consortium: &mut Consortium, index: usize, is_short: bool) {
    let options = &mut consortium.organizations[index].ledger_options;
    options.span_bytes = 1;
    options.min_local_history = Duration::ZERO;
    options.maintenance_interval = Duration::from_millis(20);
    for node_index in 0..consortium.organizations[index].nodes.len() {
        consortium.restart_node(index, node_index, true).await;
        let disk = &consortium.organizations[index].nodes[node_index].disk;
        disk.get_budget().set_usage(if is_short { 7 << 40 } else { 0 }, 10 << 40);
    }
}

/// Returns realms of organization 0 whose 100 posts organization 1 has mirrored.
async fn create_filled_realms<const COUNT: usize>() -> (Consortium, [TestRealm; COUNT]) {
    let mut consortium = Consortium::start(&[1, 1]);
    let mut realms = [0; COUNT].map(|_| consortium.create_realm(0, &[1]));
    for realm in &mut realms {
        consortium.commit_posts(realm, 0, 100);
        consortium.wait_for_head(realm, &[1]).await;
    }
    (consortium, realms)
}

pub fn is_dropped(node: &Node, realm: &TestRealm, number: u64) -> bool {
    let mirror = &node.ledgers.mirror;
    let is_dropped = mirror.count_remote_commits(&realm.id) > number && {
        mirror.forget_remote_commits(&realm.id);
        mirror.read_commit(&realm.id, number).is_err()
    };
    mirror.forget_remote_commits(&realm.id);
    is_dropped
}

fn read_remotely<T>(read: impl FnOnce() -> T) -> T {
    tokio::task::block_in_place(|| allow_remote_wait((), read))
}

fn read_entries(ledger: &Ledger, realm: &TestRealm) -> realmlog_ledger::Result<Vec<StoredEntry>> {
    ledger.forget_remote_commits(&realm.id);
    let request =
        EntryRequest { start: Cursor::default(), max_entries: usize::MAX, max_bytes: usize::MAX };
    Ok(read_remotely(|| ledger.read_entry_page(&realm.id, &request, |_| EntryAccess::WithBody))?
        .entries)
}

#[tokio::test(flavor = "multi_thread")]
async fn dropped_history_comes_from_the_station_or_a_member_or_not_at_all() {
    let mut consortium = Consortium::start(&[1, 2, 1, 1]);
    let mut realm = consortium.create_realm(0, &[1, 2]);
    consortium.commit_posts(&mut realm, 0, 600);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    enable_dropping(&mut consortium, 1, true).await;
    consortium
        .wait_for_nodes(&[1], "has dropped history", |node| is_dropped(node, &realm, 590))
        .await;
    let expected = read_entries(&consortium.get_gateway(0).ledgers.governed, &realm).unwrap();
    let follower = &consortium.organizations[1].nodes[1].ledgers.mirror;
    let find_event = |id| read_remotely(|| follower.find_event(&realm.id, &id));

    for blocked_peers in [&[][..], &[0]] {
        consortium.block_links(1, blocked_peers);
        wait_until("a source answers", || {
            read_entries(follower, &realm).is_ok_and(|entries| entries == expected)
        })
        .await;
        assert_eq!(find_event(expected[300].event_id).unwrap(), Some(expected[300].position));
        let absence = find_event(EventId(Hash::ZERO));
        assert!(matches!(absence, Err(LedgerError::UnverifiedAbsence)), "{absence:?}");
    }
    consortium.block_links(1, &[0, 2]);
    let error = read_entries(follower, &realm).unwrap_err();
    assert!(!error.is_corruption() && error.to_string().contains("dropped"), "{error}");
    assert!(find_event(EventId(Hash::ZERO)).unwrap_err().is_remote_failure());

    // A new member that reaches only organization 1 gets the history through it.
    consortium.block_links(1, &[]);
    consortium.block_links(3, &[0, 2]);
    let root = realm.get_root_circle();
    consortium.add_member(&mut realm, 0, root, 3);
    consortium.commit_at_station(&mut realm, 0);
    consortium.wait_for_head(&realm, &[3]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn another_history_under_the_same_key_is_refused() {
    let mut consortium = Consortium::start(&[1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    consortium.commit_posts(&mut realm, 0, 20);
    consortium.wait_for_head(&realm, &[1]).await;
    enable_dropping(&mut consortium, 1, true).await;
    consortium
        .wait_for_nodes(&[1], "has dropped history", |node| is_dropped(node, &realm, 10))
        .await;

    consortium.restart_node(0, 0, false).await;
    consortium.realm_count = 0;
    let mut replaced = consortium.create_realm(0, &[1]);
    replaced.time += 1;
    consortium.commit_posts(&mut replaced, 0, 20);

    let mirror = &consortium.get_gateway(1).ledgers.mirror;
    wait_until("the copy is refused", || {
        read_entries(mirror, &realm)
            .unwrap_err()
            .to_string()
            .contains("not those that this node applied")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn circle_that_is_joined_after_the_drop_is_readable() {
    let mut consortium = Consortium::start(&[1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    let root = realm.get_root_circle();
    let circle = CircleId(consortium.append_action(&mut realm, 0, root, Action::CircleCreate));
    consortium.append_action(&mut realm, 0, circle, Action::MessagePost);
    consortium.commit_posts(&mut realm, 0, 3);
    consortium.wait_for_head(&realm, &[1]).await;
    enable_dropping(&mut consortium, 1, true).await;
    consortium
        .wait_for_nodes(&[1], "has dropped history", |node| is_dropped(node, &realm, 3))
        .await;
    let node = consortium.get_gateway(1);
    assert_eq!(read_remotely(|| node.read_body(&realm, 3)), BodyStatus::Unavailable);

    consortium.add_member(&mut realm, 0, circle, 1);
    consortium.commit_at_station(&mut realm, 0);

    wait_until("the post is readable", || {
        let entries = read_entries(&node.ledgers.mirror, &realm);
        entries.is_ok_and(|entries| entries[3].body.get_present().is_some())
    })
    .await;
    wait_until("the circle's secret is stored", || node.get_counters().bodies_fetched == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_own_decision_frees_a_realm_and_a_return_replays_it() {
    let (mut consortium, mut realms) = create_filled_realms().await;
    let [left, denied, removed, kept] = &mut realms;
    let member = consortium.organizations[1].person.get_identity();
    consortium.append_action(left, 1, left.get_root_circle(), Action::MemberLeave);
    consortium.append_action(
        removed,
        0,
        removed.get_root_circle(),
        Action::MemberRemove { member },
    );
    for realm in [&mut *left, &mut *removed] {
        consortium.commit_at_station(realm, 0);
        consortium.wait_for_head(realm, &[1]).await;
    }
    let policy = &mut consortium.organizations[1].config.mirror_policy;
    (policy.denied_realms, policy.kept_realms) = ([denied.id, kept.id].into(), [kept.id].into());

    enable_dropping(&mut consortium, 1, false).await;

    let node = consortium.get_gateway(1);
    wait_until("the realms are dropped", || {
        is_dropped(node, left, 50) && is_dropped(node, denied, 50)
    })
    .await;
    assert!(
        [removed, kept]
            .iter()
            .all(|realm| node.ledgers.mirror.count_remote_commits(&realm.id) == 0)
    );
    assert_eq!(node.get_head_hash(left), Some(left.get_head().hash));
    consortium.append_action(
        left,
        0,
        left.get_root_circle(),
        Action::MemberAdd { member, role: Role::Reader },
    );
    consortium.commit_at_station(left, 0);
    wait_until("the realm is whole again", || {
        let is_whole = node.ledgers.mirror.count_remote_commits(&left.id) == 0;
        is_whole && node.get_head_hash(left) == Some(left.get_head().hash)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn realm_that_an_earlier_build_denied_is_kept() {
    let (mut consortium, realms) = create_filled_realms().await;
    let [earlier, later] = &realms;
    // An earlier build has not written this marker.
    let mut batch = consortium.get_gateway(1).ledgers.mirror.begin_batch();
    batch.set_realm_metadata(&Default::default(), "abandoned_before_dropping", None).unwrap();
    batch.finish().unwrap();

    for realm in [earlier, later] {
        consortium.organizations[1].config.mirror_policy.denied_realms.insert(realm.id);
        enable_dropping(&mut consortium, 1, realm.id == later.id).await;
    }

    let node = consortium.get_gateway(1);
    wait_until("the later denial drops its realm", || is_dropped(node, later, 50)).await;
    assert_eq!(node.ledgers.mirror.count_remote_commits(&earlier.id), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn mirror_without_room_for_the_basis_window_fetches_an_old_basis() {
    let mut consortium = Consortium::start(&[1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    consortium.wait_for_head(&realm, &[1]).await;
    enable_dropping(&mut consortium, 1, false).await;
    let disk = &consortium.get_gateway(1).disk;
    disk.set_faults(DiskFaults { is_short: true, ..DiskFaults::default() });
    disk.get_budget().set_usage(0, 1);
    // The remote prefix stays empty if this compaction precedes the station's listing of heads.
    consortium
        .wait_for_nodes(&[1], "has a pack", |node| node.ledgers.mirror.get_released_time() > 0)
        .await;
    consortium.commit_posts(&mut realm, 0, 5);
    let Organization { keys, person, .. } = &consortium.organizations[0];
    let event = realm.build_event(person, realm.get_root_circle(), Action::MessagePost);
    let delayed = keys.admit_event(event.sign(&person.key));
    let root = realm.get_root_circle();
    let post = EventId(consortium.append_action(&mut realm, 0, root, Action::MessagePost));
    let redaction = Action::MessageRedact(MessageReference { author: person.get_identity(), post });
    consortium.commit_posts(&mut realm, 0, 20);
    consortium
        .wait_for_nodes(&[1], "has dropped history", |node| {
            node.ledgers.mirror.count_remote_commits(&realm.id) > 20
        })
        .await;

    // A prefix grows before its span is compacted, and the next one only afterwards.
    consortium.commit_posts(&mut realm, 0, 1);
    let commit_count = realm.get_head().header.number + 1;
    consortium
        .wait_for_nodes(&[1], "has compacted the span", |node| {
            node.ledgers.mirror.count_remote_commits(&realm.id) == commit_count
        })
        .await;
    realm.commit_entry(delayed).unwrap();
    // No source then has this body, for a reason that the mirror learns only after the old basis.
    consortium.append_action(&mut realm, 0, root, redaction);
    consortium.commit_at_station(&mut realm, 0);

    consortium.wait_for_head(&realm, &[1]).await;
    assert!(consortium.get_gateway(1).get_counters().dropped_blocks_fetched > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn dropped_post_is_not_gone_while_its_redaction_is_in_transit() {
    let mut consortium = Consortium::start(&[1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    let (id, root) = (realm.id, realm.get_root_circle());
    let post = EventId(consortium.append_action(&mut realm, 0, root, Action::MessagePost));
    let position = Cursor { commit_number: realm.get_head().header.number, entry_index: 0 };
    consortium.commit_posts(&mut realm, 0, 5);
    consortium.wait_for_head(&realm, &[1]).await;
    enable_dropping(&mut consortium, 1, true).await;
    consortium
        .wait_for_nodes(&[1], "has dropped the post", |node| {
            is_dropped(node, &realm, position.commit_number)
        })
        .await;
    let mirror = &consortium.get_gateway(1).ledgers.mirror;
    let read_body = || {
        mirror.forget_remote_commits(&id);
        read_remotely(|| mirror.read_entry(&id, position)).map(|entry| entry.unwrap().body).ok()
    };
    let author = consortium.organizations[0].person.get_identity();

    let redaction = Action::MessageRedact(MessageReference { author, post });
    consortium.append_action(&mut realm, 0, root, redaction);
    consortium
        .commit_and_inspect(&mut realm, 0, || assert_ne!(read_body(), Some(BodyStatus::Gone)));

    wait_until("the post is redacted", || read_body() == Some(BodyStatus::Redacted)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn bundle_is_released_with_its_commits_and_returns_with_them() {
    let mut consortium = Consortium::start(&[1, 2]);
    let mut realm = consortium.create_realm(0, &[1]);
    let root = realm.get_root_circle();
    let Organization { keys, person, .. } = &mut consortium.organizations[0];
    let [reader, writer, founder] = [(); 3].map(|()| keys.add_agent(person));
    for (agent, action) in [
        (&reader, Action::MessagePost),
        (&writer, Action::MessagePost),
        (&founder, Action::CircleCreate),
    ] {
        realm.submit_action(agent, keys, root, action).unwrap();
    }
    // A pack is rewritten only if that frees enough of it.
    for _ in 0..50 {
        let agent = keys.add_agent(person);
        realm.submit_action(&agent, keys, root, Action::MessagePost).unwrap();
    }
    consortium.commit_posts(&mut realm, 0, 1);
    consortium.wait_for_head(&realm, &[1]).await;
    enable_dropping(&mut consortium, 1, true).await;
    let mirrors = Vec::from_iter(
        consortium.organizations[1].nodes.iter().map(|node| node.ledgers.mirror.clone()),
    );
    let count_copies =
        |id| mirrors.iter().filter(|mirror| mirror.get_evidence(&id).unwrap().is_some()).count();
    for round in 0.. {
        assert!(round < 300, "the bundles have not been released");
        if count_copies(reader.evidence_id) + count_copies(writer.evidence_id) == 0 {
            break;
        }
        consortium.commit_posts(&mut realm, 0, 10);
        consortium.wait_for_head(&realm, &[1]).await;
        tokio::time::sleep(Duration::from_millis(30)).await;
        // A round waits for no fsync, so on a slow disk all rounds could pass within two releases.
        let has_short_backlog = |mirror: &Ledger| {
            let head = mirror.get_head(&realm.id).unwrap();
            head.number < mirror.count_remote_commits(&realm.id) + 700
        };
        wait_until("the mirrors release", || mirrors.iter().all(|it| has_short_backlog(it))).await;
    }
    // The commit that creates a circle stays.
    assert_eq!(count_copies(founder.evidence_id), 2);
    for node in &consortium.organizations[1].nodes {
        node.disk.get_budget().set_usage(0, 10 << 40);
    }

    realm
        .submit_action(&writer, &consortium.organizations[0].keys, root, Action::MessagePost)
        .unwrap();
    consortium.commit_at_station(&mut realm, 0);
    consortium.wait_for_head(&realm, &[1]).await;
    assert_eq!(count_copies(writer.evidence_id), 2);
    // Without room, the read succeeds and stores nothing.
    consortium.organizations[1].nodes[0].disk.get_budget().set_usage(88, 100);
    read_entries(&mirrors[0], &realm).unwrap();
    assert!(mirrors[0].get_evidence(&reader.evidence_id).unwrap().is_some());
    assert!(!mirrors[0].has_evidence(&reader.evidence_id).unwrap());
    let budget = consortium.organizations[1].nodes[1].disk.get_budget();
    wait_until("a read has restored the bundle", || {
        read_entries(&mirrors[1], &realm).is_ok()
            && mirrors[1].has_evidence(&reader.evidence_id).unwrap()
    })
    .await;
    budget.set_usage(9 << 40, 10 << 40);
    wait_until("the idle mirror has released it again", || {
        mirrors[1].get_evidence(&reader.evidence_id).unwrap().is_none()
    })
    .await;
}

#[tokio::test]
async fn mirror_stops_at_the_budget_and_catches_up_when_there_is_space() {
    let mut consortium = Consortium::start(&[1, 2]);
    let mut realm = consortium.create_realm(0, &[1]);
    consortium.wait_for_head(&realm, &[1]).await;
    let nodes = &consortium.organizations[1].nodes;
    nodes.iter().for_each(|node| node.disk.get_budget().set_usage(96, 100));

    consortium.commit_posts(&mut realm, 0, 3);

    wait_until("the run is discarded", || nodes[0].get_counters().runs_discarded > 0).await;
    assert_eq!(nodes[0].get_head_number(&realm), Some(1));
    nodes[0].disk.get_budget().set_usage(94, 100);
    wait_until("the gateway has caught up", || nodes[0].get_head_number(&realm) == Some(4)).await;
    assert_eq!(nodes[1].get_head_number(&realm), Some(1));
    nodes[1].disk.get_budget().set_usage(94, 100);
    consortium.wait_for_head(&realm, &[1]).await;
}

#[tokio::test]
async fn joining_mirror_at_its_budget_drops_history_before_it_is_a_member() {
    join_with_full_disk(false).await;
}

#[tokio::test]
async fn full_mirror_drops_a_realm_that_an_earlier_listing_lacked() {
    join_with_full_disk(true).await;
}

/// With `reconnects`, the mirror compacts without its station, which then lists its heads without the realm.
async fn join_with_full_disk(reconnects: bool) {
    let mut consortium = Consortium::start(&[1, 1]);
    let mut realm = consortium.create_realm(0, &[]);
    consortium.commit_posts(&mut realm, 0, 30);
    enable_dropping(&mut consortium, 1, false).await;
    let (station, node) = (consortium.get_gateway(0), consortium.get_gateway(1));
    let request = HistoryRequest {
        first_number: 0,
        last_number: 20,
        max_bytes: 1 << 20,
        include_bodies: true,
    };
    let page = station.ledgers.governed.read_history_page(&realm.id, &request).unwrap().unwrap();
    let keys = &consortium.organizations[0].keys;
    node.store_evidence(&keys.evidence);
    let verifier = Verifier::new(&node.cache, SignaturePolicy::Verify);
    let run = verifier.verify_runs(vec![keys.certify_run(page.run)]).remove(0).unwrap();
    let input = RunInput {
        realm: realm.id,
        commits: run.commits,
        bodies: page.bodies,
        certificate: Some(run.certificate),
        is_for_siblings: true,
    };
    let mut batch = node.ledgers.mirror.begin_batch();
    batch.apply_runs(vec![input]).unwrap();
    batch.finish().unwrap();
    if reconnects {
        consortium.block_links(1, &[0]);
    }
    node.disk.get_budget().set_usage(100 << 40, 100 << 40);
    if reconnects {
        wait_until("the mirror has a pack", || node.ledgers.mirror.get_released_time() > 0).await;
        consortium.block_links(1, &[]);
        consortium.connect_all(&[0, 1]).await;
    }

    let root = realm.get_root_circle();
    consortium.add_member(&mut realm, 0, root, 1);
    consortium.commit_at_station(&mut realm, 0);

    wait_until("history is dropped", || is_dropped(node, &realm, 5)).await;
    assert_eq!(node.get_head_number(&realm), Some(20));
    node.disk.get_budget().set_usage(0, 100 << 40);
    consortium.wait_for_head(&realm, &[1]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn block_that_ends_with_a_conflicting_handoff_is_readable() {
    // Commit 256 is an anchor.
    let (mut consortium, mut realm) = transfer_with_conflicting_handoff(255).await;
    consortium.append_posts(&mut realm, 0, 3);
    consortium.commit_at_station(&mut realm, 1);
    consortium.wait_for_head(&realm, &[2]).await;
    enable_dropping(&mut consortium, 2, true).await;
    consortium.block_links(2, &[0]);
    let member = consortium.get_gateway(2);
    wait_until("the member has dropped history", || is_dropped(member, &realm, 257)).await;
    let expected = read_entries(&consortium.get_gateway(1).ledgers.governed, &realm).unwrap();

    wait_until("the station's copy is accepted", || {
        read_entries(&member.ledgers.mirror, &realm).is_ok_and(|entries| entries == expected)
    })
    .await;
}
