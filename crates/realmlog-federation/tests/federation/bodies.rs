//! Circle bodies reach exactly the entitled organizations.

use realmlog_core::testing::TestRealm;
use realmlog_core::{SignaturePolicy, Verifier};
use realmlog_federation::wire::{
    Message, PageRequest, Request, Response, RunWithBodies, decode_page,
};
use realmlog_ledger::{BodyStatus, HistoryRequest, RepairScope};
use realmlog_protocol::{Action, Body, CircleId, Cursor, EventId, MessageReference};

use crate::support::Consortium;

/// The commit of the post in [`create_private_post`].
const POST_NUMBER: u64 = 3;

#[tokio::test]
async fn a_circle_is_withheld_until_the_organization_joins_it() {
    let mut consortium = Consortium::start(&[1, 1, 2, 1]);
    let mut realm = consortium.create_realm(0, &[1, 2, 3]);
    consortium.wait_for_head(&realm, &[1, 2, 3]).await;
    let root = realm.get_root_circle();
    let circle = CircleId(consortium.append_action(&mut realm, 0, root, Action::CircleCreate));
    let creation_number = realm.get_head().header.number;
    consortium.add_member(&mut realm, 0, circle, 1);
    for _ in 0..600 {
        consortium.append_action(&mut realm, 1, circle, Action::MessagePost);
    }
    let numbers = [creation_number, creation_number + 2, realm.get_head().header.number];
    consortium.commit_posts(&mut realm, 0, 1);
    consortium.wait_for_head(&realm, &[1, 2, 3]).await;

    for number in numbers {
        assert!(consortium.get_gateway(1).has_body(&realm, number));
        assert!(!consortium.get_gateway(2).has_body(&realm, number));
    }
    for source in [0, 1] {
        let cursors =
            numbers.map(|commit_number| Cursor { commit_number, entry_index: 0 }).to_vec();
        let response =
            consortium.send_request(2, source, &Request::Bodies { realm: realm.id, cursors }).await;
        assert_eq!(response, Response::Bodies(vec![None; 3]));
        let request = PageRequest {
            realm: realm.id,
            first_number: creation_number,
            last_number: u64::MAX,
            max_bytes: u32::MAX,
        };
        let Response::History(page) =
            consortium.send_request(2, source, &Request::History(request)).await
        else {
            panic!("no page")
        };
        assert_eq!(decode_page(&page).unwrap().bodies.iter().flatten().count(), 1);
    }

    // Organization 2 remembers the positions of the bodies. Organization 3 must scan its log.
    consortium.restart_node(3, 0, true).await;
    consortium.add_member(&mut realm, 0, circle, 2);
    consortium.add_member(&mut realm, 0, circle, 3);
    consortium.commit_at_station(&mut realm, 0);
    consortium
        .wait_for_nodes(&[2, 3], "has the circle's history", |node| {
            numbers.iter().all(|number| node.has_body(&realm, *number))
        })
        .await;
}

#[tokio::test]
async fn an_altered_body_is_discarded_and_fetched_later() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    consortium.wait_for_head(&realm, &[1]).await;
    consortium.block_links(0, &[1]);
    let certified = consortium.commit_posts(&mut realm, 0, 1);
    let run = RunWithBodies { certified, bodies: vec![Some(Body::new("altered"))] };
    consortium.send_message(2, 1, &Message::Runs(vec![run])).await;

    consortium.wait_for_head(&realm, &[1]).await;
    assert_eq!(consortium.get_gateway(1).get_counters().bodies_discarded, 1);
    consortium.block_links(0, &[]);
    consortium.wait_for_nodes(&[1], "has the body", |node| node.has_body(&realm, 2)).await;
}

/// Returns a realm, a circle and a post in it. Organization 1 is not in that circle.
async fn create_private_post() -> (Consortium, TestRealm, CircleId, EventId) {
    let mut consortium = Consortium::start(&[1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    let root = realm.get_root_circle();
    let circle = CircleId(consortium.append_action(&mut realm, 0, root, Action::CircleCreate));
    let post = EventId(consortium.append_action(&mut realm, 0, circle, Action::MessagePost));
    consortium.commit_at_station(&mut realm, 0);
    consortium.wait_for_head(&realm, &[1]).await;
    consortium.connect_all(&[0, 1]).await;
    assert_eq!(consortium.get_gateway(1).read_body(&realm, POST_NUMBER), BodyStatus::Unavailable);
    (consortium, realm, circle, post)
}

/// Commits an invitation of organization 1 to `circle`, and then `action`. Organization 1 asks for the
/// post's body while it has only the invitation.
async fn request_body_before_action(
    consortium: &Consortium,
    realm: &mut TestRealm,
    circle: CircleId,
    action: Action,
) {
    let (id, member) = (realm.id, consortium.get_gateway(1));
    let request = HistoryRequest {
        first_number: POST_NUMBER + 1,
        last_number: POST_NUMBER + 1,
        max_bytes: usize::MAX,
        include_bodies: true,
    };
    let request_body = async || {
        let governed = &consortium.get_gateway(0).ledgers.governed;
        let page = governed.read_history_page(&id, &request).unwrap().unwrap();
        let verifier = Verifier::new(&member.cache, SignaturePolicy::Trusted);
        let certified = consortium.get_keys(0).certify_run(page.run);
        let run = verifier.verify_runs(vec![certified]).remove(0).unwrap();
        let mut batch = member.ledgers.mirror.begin_batch();
        batch.apply_commits(&id, run.commits, page.bodies, Some(run.certificate)).unwrap();
        batch.finish().unwrap();
        drop(member.federation.complete_bodies(id).await);
        let position = Cursor { commit_number: POST_NUMBER, entry_index: 0 };
        let entry = member.ledgers.mirror.read_entry(&id, position).unwrap().unwrap();
        assert_ne!(entry.body, BodyStatus::Gone);
    };
    consortium.add_member(realm, 0, circle, 1);
    consortium.append_action(realm, 0, circle, action);
    consortium.commit_and_inspect(realm, 0, || {
        tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(request_body()))
    });
    consortium.wait_for_head(realm, &[1]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn body_that_is_withheld_after_a_removal_is_not_gone() {
    let (consortium, mut realm, circle, _) = create_private_post().await;
    let removal =
        Action::MemberRemove { member: consortium.organizations[1].person.get_identity() };

    request_body_before_action(&consortium, &mut realm, circle, removal).await;

    assert_eq!(consortium.get_gateway(1).read_body(&realm, POST_NUMBER), BodyStatus::Unavailable);
    consortium.add_member(&mut realm, 0, circle, 1);
    consortium.commit_at_station(&mut realm, 0);
    consortium
        .wait_for_nodes(&[1], "has the body", |node| node.has_body(&realm, POST_NUMBER))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn body_is_not_gone_while_its_redaction_is_in_transit() {
    let (consortium, mut realm, circle, post) = create_private_post().await;
    let author = consortium.organizations[0].person.get_identity();
    let redaction = Action::MessageRedact(MessageReference { author, post });

    request_body_before_action(&consortium, &mut realm, circle, redaction).await;

    assert_eq!(consortium.get_gateway(1).read_body(&realm, POST_NUMBER), BodyStatus::Redacted);
}

#[tokio::test]
async fn completion_for_a_transfer_fetches_a_body_that_was_marked_as_gone() {
    let (consortium, mut realm, circle, _) = create_private_post().await;
    let member = consortium.get_gateway(1);
    let mirror = &member.ledgers.mirror;
    let plan = mirror.plan_body_repair(&realm.id, RepairScope::All, |_, _| true).unwrap().unwrap();
    let mut batch = mirror.begin_batch();
    batch.mark_bodies_gone(&realm.id, &plan).unwrap();
    batch.finish().unwrap();
    consortium.add_member(&mut realm, 0, circle, 1);
    consortium.commit_at_station(&mut realm, 0);
    consortium.wait_for_head(&realm, &[1]).await;

    member.federation.complete_bodies(realm.id).await.unwrap();

    assert!(member.has_body(&realm, POST_NUMBER));
}
