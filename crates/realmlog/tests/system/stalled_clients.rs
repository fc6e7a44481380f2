//! Clients that hold connections, uploads or responses, beside others that must still be served.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use realmlog_client::EventQuery;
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
