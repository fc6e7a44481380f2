//! Clients that hold connections, uploads or responses, beside others that must still be served.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use futures::future::select_all;
use realmlog_client::EventQuery;
use realmlog_protocol::{Action, encode};
use realmlog_testkit::{FederationOptions, LocalFederation, Node, retry_until_ok};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::support::*;

const BODY_BYTES: usize = 1 << 20;

async fn send_request(node: &Node, request: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(node.listen_addresses().client).await.unwrap();
    // The node may refuse the request before it has read all of it.
    let _ = socket.write_all(request).await;
    socket
}

#[tokio::test]
async fn unread_responses_and_stalled_uploads_take_bounded_memory() {
    const CLIENT_COUNT: usize = 200;
    let federation = start_federation(1, 1).await;
    let (organization, node) = (federation.organization(0), &federation.list_local_nodes()[0]);
    let owner = organization.enroll_person("alice").await.unwrap();
    let realm = owner.create_realm("large", organization.id()).await.unwrap();
    let post = || owner.post_message(realm, realm.get_root_circle(), "x".repeat(BODY_BYTES));
    for _ in 0..4 {
        post().await.unwrap();
    }
    let token = owner.credential().create_read_token(Duration::from_secs(600));
    let format_read = |route| {
        format!("GET /v1/realms/{realm}/{route} HTTP/1.1\r\nauthorization: Bearer {token}\r\n\r\n")
    };
    let upload = format!(
        "POST /v1/batch HTTP/1.1\r\ncontent-length: {}\r\n\r\n{}",
        2 * BODY_BYTES,
        "x".repeat(BODY_BYTES)
    );

    let mut sockets = Vec::new();
    for _ in 0..CLIENT_COUNT {
        for route in ["events", "subscription"] {
            let mut socket = send_request(node, format_read(route).as_bytes()).await;
            let mut status_line = [0; 12];
            // A subscription that finds no room can end before its head is written.
            if socket.read_exact(&mut status_line).await.is_ok() {
                assert!(matches!(&status_line[9..], b"200" | b"429"), "{route}: {status_line:?}");
            }
            sockets.push(socket);
        }
        sockets.push(send_request(node, upload.as_bytes()).await);
    }

    node.get_status().await.unwrap();
    post().await.unwrap();
    let read_page = || async { Ok(owner.list_events(realm, &EventQuery::default()).await?) };
    assert_eq!(retry_until_ok(TIMEOUT, read_page).await.unwrap().events.len(), 3);
    let peak_mib = node.read_resource_usage().unwrap().peak_resident_memory_bytes >> 20;
    assert!(peak_mib < 640, "the node has used {peak_mib} MiB");
}

fn build_post_request(path: &str, headers: &str, body: &[u8]) -> Vec<u8> {
    let head = format!("POST {path} HTTP/1.1\r\n{headers}content-length: {}\r\n\r\n", body.len());
    [head.as_bytes(), body].concat()
}

/// Sends `request` on `connection_count` connections that read only the start of the response, and
/// expects that the node closes one of them.
async fn assert_eviction(node: &Node, request: &[u8], connection_count: usize) {
    let mut sockets = Vec::new();
    for _ in 0..connection_count {
        sockets.push(send_request(node, request).await);
        let _ = sockets.last_mut().unwrap().read_exact(&mut [0; 4096]).await;
    }
    // A read evicts only a response that is 2 s old.
    tokio::time::sleep(Duration::from_secs(2)).await;
    for _ in 0..4 {
        sockets.push(send_request(node, request).await);
        let _ = sockets.last_mut().unwrap().read_exact(&mut [0; 4096]).await;
    }
    let result = tokio::time::timeout(TIMEOUT, sockets[0].read_to_end(&mut Vec::new())).await;
    assert!(result.is_ok(), "the oldest connection is still open");
}

#[tokio::test]
async fn unread_responses_to_post_requests_are_evicted() {
    let federation = start_federation(1, 1).await;
    let (organization, node) = (federation.organization(0), &federation.list_local_nodes()[0]);
    let owner = organization.enroll_person("alice").await.unwrap();
    let realm = owner.create_realm("large", organization.id()).await.unwrap();
    let circle = realm.get_root_circle();
    owner.post_message(realm, circle, "x".repeat(BODY_BYTES)).await.unwrap();
    let token = owner.credential().create_read_token(Duration::from_secs(600));
    let headers = format!("authorization: Bearer {token}\r\n");
    let request = build_post_request("/v1/subscription", &headers, br#"{"realms":{}}"#);
    assert_eviction(node, &request, 140).await;

    let basis = owner.get_head(realm).await.unwrap().get_basis();
    let sign_post =
        |_| owner.credential().sign_event(realm, circle, basis, Action::MessagePost, "x".into());
    let body = encode(&Vec::from_iter((0..4096).map(sign_post)));
    assert_eviction(node, &build_post_request("/v1/batch", "", &body), 60).await;
}

#[tokio::test]
async fn partial_uploads_are_counted_on_every_route() {
    let federation = start_federation(1, 1).await;
    let node = &federation.list_local_nodes()[0];
    let request =
        build_post_request("/join", "content-type: application/json\r\n", &[b' '; BODY_BYTES + 1]);
    let mut sockets = Vec::new();
    for _ in 0..129 {
        sockets.push(send_request(node, &request[..request.len() - 1]).await);
    }
    let read_status = async |socket: &mut TcpStream| {
        let mut status_line = [0; 12];
        socket.read_exact(&mut status_line).await.map(|_| status_line)
    };
    let responses = select_all(sockets.iter_mut().map(|socket| Box::pin(read_status(socket))));
    // A reset can discard the response.
    if let (Ok(status_line), ..) = tokio::time::timeout(TIMEOUT, responses).await.unwrap() {
        assert_eq!(&status_line, b"HTTP/1.1 429");
    }
}

#[tokio::test]
async fn idle_connections_make_room_when_file_descriptors_run_out() {
    const FILE_LIMIT: usize = 256;
    let directory = tempfile::tempdir().unwrap();
    let wrapper = directory.path().join("realmlog");
    let script = format!("#!/bin/sh\nulimit -n {FILE_LIMIT}\nexec '{BINARY}' \"$@\"\n");
    std::fs::write(&wrapper, script).unwrap();
    std::fs::set_permissions(&wrapper, PermissionsExt::from_mode(0o700)).unwrap();
    let federation = LocalFederation::start(FederationOptions::new(wrapper), 1, 1).await.unwrap();
    let node = &federation.list_local_nodes()[0];

    let mut sockets = Vec::new();
    for _ in 0..FILE_LIMIT {
        sockets.push(send_request(node, b"").await);
    }

    let mut socket = send_request(node, b"GET /health HTTP/1.1\r\n\r\n").await;
    let mut status_line = [0; 12];
    tokio::time::timeout(TIMEOUT, socket.read_exact(&mut status_line)).await.unwrap().unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 200");
    assert_eq!(sockets[0].read(&mut [0]).await.unwrap(), 0, "the oldest connection is closed");
}
