//! Members judge the redactions that a station lists for a closed realm.

use realmlog_federation::FederationError;
use realmlog_ledger::BodyStatus;
use realmlog_protocol::{Action, EventId, MessageReference, Signable};
use realmlog_transport::TransportError;

use crate::support::Consortium;

#[tokio::test]
async fn members_apply_only_the_authorized_redactions_of_a_closed_realm() {
    let mut consortium = Consortium::start(&[1, 2, 1]);
    let mut realm = consortium.create_realm(0, &[1, 2]);
    let root = realm.get_root_circle();
    let [foreign_post, own_post] = [0, 2].map(|author| {
        let post = EventId(consortium.append_action(&mut realm, author, root, Action::MessagePost));
        let author = consortium.organizations[author].person.get_identity();
        (MessageReference { author, post }, realm.get_head().header.number)
    });
    consortium.append_action(&mut realm, 0, root, Action::RealmClose);
    consortium.commit_at_station(&mut realm, 0);
    consortium.wait_for_head(&realm, &[1, 2]).await;

    let writer = &consortium.organizations[2];
    let mut batch = consortium.get_gateway(0).ledgers.governed.begin_batch();
    for (message, _) in [foreign_post, own_post] {
        let event = realm.build_event(&writer.person, root, Action::MessageRedact(message));
        batch
            .store_closed_redaction(&writer.keys.admit_event(event.sign(&writer.person.key)))
            .unwrap();
    }
    batch.finish().unwrap();

    consortium
        .wait_for_nodes(&[1, 2], "has redacted the writer's own post", |node| {
            node.read_body(&realm, own_post.1) == BodyStatus::Redacted
        })
        .await;
    assert!(
        consortium.organizations[1].nodes.iter().all(|node| node.has_body(&realm, foreign_post.1))
    );
}

#[tokio::test]
async fn dropped_request_is_not_an_empty_list_of_redactions() {
    let mut consortium = Consortium::start(&[1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    consortium.commit_at_station(&mut realm, 0);
    // Like a member whose quota for requests is exhausted, it answers with "no response".
    let (busy_member, _frames) = consortium.start_mock_peer();
    let request_redactions =
        |node| consortium.get_gateway(0).federation.request_closed_redactions(node, realm.id, 0);

    let idle_member = consortium.get_gateway(1).transport.local_node();
    assert!(request_redactions(idle_member).await.unwrap().is_empty());
    let error = request_redactions(busy_member.local_node()).await.unwrap_err();
    assert!(matches!(error, FederationError::Transport(TransportError::NoResponse)), "{error}");
}
