//! Circle bodies reach exactly the entitled organizations.

use realmlog_federation::wire::{
    Message, PageRequest, Request, Response, RunWithBodies, decode_page,
};
use realmlog_protocol::{Action, Body, CircleId, Cursor};

use crate::support::Consortium;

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
