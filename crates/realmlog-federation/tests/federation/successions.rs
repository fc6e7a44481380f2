//! An organization with a node that cannot decode a succession gets none, on any route.

use std::sync::atomic::Ordering;

use realmlog_core::testing::TestRealm;
use realmlog_federation::RealmCondition;
use realmlog_federation::wire::{PageRequest, Request, Response, decode_page};
use realmlog_protocol::{Generation, Hash};

use crate::support::{Consortium, Node, wait_until};

const SUCCESSION_NUMBER: u64 = 4;

fn set_support(consortium: &Consortium, has_support: bool) {
    consortium.organizations[2]
        .station
        .has_succession_support
        .store(has_support, Ordering::Relaxed);
}

/// Organization 2 lacks the support, and the station's next commit but one is a succession.
async fn start_realm() -> (Consortium, TestRealm) {
    let mut consortium = Consortium::start(&[1, 1, 2]);
    set_support(&consortium, false);
    let mut realm = consortium.create_realm(0, &[1, 2]);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    consortium.connect_all(&[0, 1, 2]).await;
    consortium.append_posts(&mut realm, 0, 1);
    realm.generation = Some(Generation::default().create_successor(SUCCESSION_NUMBER, Hash::ZERO));
    (consortium, realm)
}

#[tokio::test]
async fn a_member_without_support_gets_the_commits_before_a_succession() {
    let (consortium, mut realm) = start_realm().await;
    let run = consortium.commit_posts(&mut realm, 0, 3);
    consortium.wait_for_head(&realm, &[1]).await;
    let is_waiting = |node: &Node| node.get_head_number(&realm) == Some(3);
    consortium.wait_for_nodes(&[2], "has the commit before the succession", is_waiting).await;
    for (source, first_number) in [(0, 1), (0, SUCCESSION_NUMBER), (1, 1), (1, SUCCESSION_NUMBER)] {
        let request =
            PageRequest { realm: realm.id, first_number, last_number: 6, max_bytes: 60_000 };
        match consortium.send_request(2, source, &Request::History(request)).await {
            Response::History(page) => {
                let commits = decode_page(&page).unwrap().certified.run.commits;
                assert!(first_number + commits.len() as u64 <= SUCCESSION_NUMBER);
            }
            response => assert_eq!(response, Response::Unavailable),
        }
    }
    let member = consortium.get_gateway(2);
    assert_eq!(member.get_counters().runs_discarded, 0);
    let waiting = consortium.get_gateway(0).federation.list_members_awaiting_upgrade();
    assert_eq!(waiting, [(consortium.get_keys(2).id, vec![realm.id])]);

    // Its gateway must not copy one to a sibling, whoever has sent it.
    consortium.send_run(0, 2, &run).await;
    wait_until("the run is discarded", || member.get_counters().runs_discarded > 0).await;
    assert!(consortium.organizations[2].nodes.iter().all(is_waiting));

    set_support(&consortium, true);
    consortium.wait_for_head(&realm, &[2]).await;
    for node in &consortium.organizations[2].nodes {
        assert_eq!(node.ledgers.get_generation(&realm.id), realm.generation);
    }
}

#[tokio::test]
async fn a_proof_with_a_succession_waits_for_the_support() {
    let (consortium, mut realm) = start_realm().await;
    consortium.append_posts(&mut realm, 0, 1);
    realm.run.commits[1].state_digest = Hash::ZERO;
    consortium.send_run(0, 1, &consortium.get_keys(0).certify_run(realm.run.clone())).await;
    let is_quarantined = |node: &Node| {
        matches!(node.get_condition(&realm), Some(RealmCondition::Quarantined { .. }))
    };
    consortium.wait_for_nodes(&[1], "quarantines the realm", is_quarantined).await;
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    assert_eq!(consortium.get_gateway(2).get_counters().runs_discarded, 0);

    set_support(&consortium, true);
    consortium.wait_for_nodes(&[2], "quarantines the realm", is_quarantined).await;
}
