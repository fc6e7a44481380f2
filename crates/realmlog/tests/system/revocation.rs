//! Promises P5 and P7 while a leader is paused, an organization is cut off, or a reply is lost.

use std::slice;
use std::time::Duration;

use anyhow::ensure;
use futures::future::join_all;
use realmlog_client::Client;
use realmlog_protocol::{Action, ErrorCode, Outcome, Scope};
use realmlog_testkit::{Node, partition_nodes, partition_nodes_one_way, retry_until_ok};

use crate::partners::*;
use crate::support::TIMEOUT;

/// Returns an agent of organization 1 that has already written to the realm.
async fn start_agent(partners: &Partners) -> Client {
    let (person, realm) = (&partners.persons[1], partners.realm);
    let credential = person.delegate("agent", Scope::ANY, Duration::from_hours(1)).await.unwrap();
    let agent = Client::new(person.connection().clone(), credential);
    agent.post_message(realm, realm.get_root_circle(), "first").await.unwrap();
    partners.wait_for_equal_heads().await;
    agent
}

/// The SDK reports a refusal as `Unknown` if one of its earlier attempts got no verdict.
#[track_caller]
fn assert_revoked(outcomes: &[Outcome]) {
    assert!(
        matches!(outcomes, [Outcome::Refused(rejection) | Outcome::Unknown(rejection)] if rejection.code == ErrorCode::GrantRevoked),
        "{outcomes:?}"
    );
}

async fn count_admissions(node: &Node) -> u64 {
    node.operator().get_counters().await.unwrap()["station_events_admitted"]
}

#[tokio::test]
async fn leader_that_wakes_after_a_revocation_admits_nothing() {
    let partners = Partners::start(3).await;
    let agent = start_agent(&partners).await;
    let (post, head) =
        (partners.sign_post(&agent).await, agent.get_head(partners.realm).await.unwrap());
    let organization = &partners.organizations[1];
    let old_leader = organization.wait_for_leader().await.unwrap();
    let follower = organization.nodes().iter().find(|node| node.id() != old_leader.id()).unwrap();
    let (connection, admission_count) =
        (connect_to_node(&old_leader), count_admissions(&old_leader).await);
    connection.get_node_info().await.unwrap();

    old_leader.pause().unwrap();
    let person = Client::new(connect_to_node(follower), partners.persons[1].credential());
    person.revoke_grant(agent.credential().grant_id()).await.unwrap();
    // The request is in the old leader's socket when it wakes.
    let wake_leader = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        old_leader.resume().await.unwrap();
    };
    assert_revoked(&tokio::join!(connection.submit(slice::from_ref(&post)), wake_leader).0);
    assert_eq!(count_admissions(&old_leader).await, admission_count);
    assert_eq!(
        partners.persons[0].get_head(partners.realm).await.unwrap().commit_number,
        head.commit_number
    );
}

#[tokio::test]
async fn revocation_holds_at_every_server_while_its_organization_is_cut_off_from_the_station() {
    let partners = Partners::start(3).await;
    let agent = start_agent(&partners).await;
    let (post, head) =
        (partners.sign_post(&agent).await, agent.get_head(partners.realm).await.unwrap());
    let [station, revoker, third] = &partners.organizations[..] else { unreachable!() };
    partition_nodes(station.nodes(), revoker.nodes()).await.unwrap();
    let revocation = partners.persons[1].revoke_grant(agent.credential().grant_id()).await.unwrap();

    let connections: Vec<_> =
        partners.federation.list_local_nodes().iter().map(|node| connect_to_node(node)).collect();
    let attempts = join_all(
        connections.iter().map(|connection| connection.submit_once(slice::from_ref(&post))),
    );
    let (results, delivery) = tokio::join!(
        attempts,
        partners.persons[1].wait_for_revocation(revocation.revocation_count)
    );
    assert!(
        !results.iter().flatten().flatten().any(|outcome| matches!(outcome, Outcome::Committed(_))),
        "{results:?}"
    );
    let delivery = delivery.unwrap();
    assert_eq!((delivery.stored, delivery.unreachable), (vec![third.id()], vec![station.id()]));

    partners.federation.heal_partitions().await.unwrap();
    for connection in &connections {
        assert_revoked(&connection.submit(slice::from_ref(&post)).await);
    }
    assert_eq!(
        partners.persons[0].get_head(partners.realm).await.unwrap().commit_number,
        head.commit_number
    );
}

#[tokio::test]
async fn station_refuses_an_event_that_was_in_flight_when_the_revocation_arrived() {
    let partners = Partners::start(1).await;
    let agent = start_agent(&partners).await;
    let (realm, revoker) = (partners.realm, partners.organizations[1].node(0));
    let (basis, admission_count) =
        (agent.get_head(realm).await.unwrap().get_basis(), count_admissions(revoker).await);
    // The body takes over 2 s to leave, and the revocation overtakes it.
    revoker
        .update_faults(|faults| faults.link.egress_bytes_per_second = Some(400_000))
        .await
        .unwrap();
    let post = agent.credential().sign_event(
        realm,
        realm.get_root_circle(),
        basis,
        Action::MessagePost,
        vec![0; 1 << 20].into(),
    );
    let revoke_after_admission = async {
        let is_admitted = || async {
            ensure!(count_admissions(revoker).await > admission_count, "the event is not admitted");
            Ok(())
        };
        retry_until_ok(TIMEOUT, is_admitted).await.unwrap();
        partners.persons[1].revoke_grant(agent.credential().grant_id()).await.unwrap();
    };
    assert_revoked(
        &tokio::join!(agent.connection().submit(slice::from_ref(&post)), revoke_after_admission).0,
    );
}

#[tokio::test]
async fn retry_after_a_lost_reply_and_a_revocation_gets_the_original_receipt() {
    let partners = Partners::start(1).await;
    let agent = start_agent(&partners).await;
    let post = partners.sign_post(&agent).await;
    partition_nodes_one_way(partners.organizations[0].nodes(), partners.organizations[1].nodes())
        .await
        .unwrap();
    let first_attempt = agent.connection().submit_once(slice::from_ref(&post)).await;
    assert!(
        matches!(first_attempt.as_deref(), Ok([Outcome::Unknown(_)]) | Err(_)),
        "{first_attempt:?}"
    );
    let head = partners.persons[0]
        .wait_for_commit(partners.realm, post.event.basis.commit_number + 1)
        .await
        .unwrap();

    partners.persons[1].revoke_grant(agent.credential().grant_id()).await.unwrap();
    partners.federation.heal_partitions().await.unwrap();
    let outcomes = agent.connection().submit(slice::from_ref(&post)).await;
    let [Outcome::Committed(receipt)] = &outcomes[..] else { panic!("{outcomes:?}") };
    assert!(receipt.includes_event(&post.event.compute_id()));
    assert_eq!(receipt.header.get_basis(), head.get_basis());
}
