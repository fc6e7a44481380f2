//! Submissions that share one HTTP/1.1 connection.

use realmlog_client::{Client, Connection, ConnectionOptions};
use realmlog_protocol::{Action, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::Project;
use crate::support::TIMEOUT;

#[tokio::test]
async fn requests_without_ids_are_answered_in_order_across_routes() {
    check_response_order("").await;
}

#[tokio::test]
async fn requests_with_ids_are_answered_in_order_without_the_upgrade() {
    check_response_order("realmlog-request-id: 7\r\n").await;
}

async fn check_response_order(id_header: &str) {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, .. } = &project;
    let head = alice.get_head(*realm).await.unwrap();
    let submission = alice.credential().sign_event(
        *realm,
        *tasks,
        head.get_basis(),
        Action::MessagePost,
        "text".into(),
    );
    let mut requests = Vec::new();
    // The commit takes longer than the refusals behind it, which exceed the output buffer.
    for body in std::iter::once(encode(&vec![submission])).chain(vec![vec![0xff]; 500]) {
        requests.extend(
            format!(
                "POST /v1/batch HTTP/1.1\r\nhost: node\r\n{id_header}content-length: {}\r\n\r\n",
                body.len()
            )
            .bytes(),
        );
        requests.extend(body);
    }
    requests.extend(b"GET /v1/realms HTTP/1.1\r\nhost: node\r\nconnection: close\r\n\r\n");

    let mut socket =
        TcpStream::connect(project.list_endpoints(alice)[0].trim_start_matches("http://"))
            .await
            .unwrap();
    let ((mut reader, mut writer), mut responses) = (socket.split(), Vec::new());
    let exchange =
        async { tokio::try_join!(writer.write_all(&requests), reader.read_to_end(&mut responses)) };
    tokio::time::timeout(TIMEOUT, exchange).await.unwrap().unwrap();
    let responses = String::from_utf8_lossy(&responses);
    let statuses: Vec<_> =
        responses.split("HTTP/1.1 ").skip(1).map(|response| &response[..3]).collect();
    assert_eq!(statuses, [&["200"][..], &["400"; 500], &["401"]].concat());
    assert_eq!(alice.get_head(*realm).await.unwrap().event_count, head.event_count + 1);
}

#[tokio::test]
async fn stalled_station_does_not_hold_up_other_realms() {
    let project = Project::start(1).await;
    let Project { bob, realm, tasks, .. } = &project;
    let local_realm = bob.create_realm("local", bob.credential().organization_id()).await.unwrap();
    let basis = bob.get_head(*realm).await.unwrap().get_basis();
    let stalled =
        [bob.credential().sign_event(*realm, *tasks, basis, Action::MessagePost, "text".into())];
    project.federation.organization(0).node(0).pause().unwrap();
    for submit_over_http2 in [false, true] {
        let options = ConnectionOptions {
            submit_over_http2,
            ..ConnectionOptions::new(project.list_endpoints(bob))
        };
        let client = Client::new(Connection::new(options).unwrap(), bob.credential());
        tokio::select! {
            biased;
            outcome = client.connection().submit_once(&stalled) => panic!("the stalled request ended first: {outcome:?}"),
            result = client.post_message(local_realm, local_realm.get_root_circle(), "text") => drop(result.unwrap()),
        }
    }
}

#[tokio::test]
async fn upgraded_connection_serves_no_other_route() {
    let project = Project::start(1).await;
    let endpoint = &project.list_endpoints(&project.alice)[0];
    let mut socket = TcpStream::connect(endpoint.trim_start_matches("http://")).await.unwrap();
    let requests = "GET /v1/pipeline HTTP/1.1\r\nconnection: upgrade\r\nupgrade: realmlog-pipeline\r\n\r\n\
        POST /v1/batch HTTP/1.1\r\ncontent-length: 4\r\n\r\n\0\0\0\0\
        GET /v1/node HTTP/1.1\r\nconnection: close\r\n\r\n";
    socket.write_all(requests.as_bytes()).await.unwrap();
    let mut responses = String::new();
    tokio::time::timeout(TIMEOUT, socket.read_to_string(&mut responses)).await.unwrap().unwrap();
    let statuses = responses.split("HTTP/1.1 ").skip(1).map(|response| &response[..3]);
    assert_eq!(Vec::from_iter(statuses), ["101", "200"]);
}
