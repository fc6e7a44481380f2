//! The Rust SDK behind a proxy that loses or alters responses.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use axum::body::Bytes;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use realmlog_client::{
    BATCH_PATH, Client, ClientError, Connection, ConnectionOptions, Draft, Problem,
};
use realmlog_protocol::{
    Action, Basis, ExpectedVersion, Outcome, Receipt, RecordBody, Role, decode, encode, reject,
};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use super::{Project, create_http_client};

/// Returns Alice's client behind a proxy that passes each response's path and body to `alter`.
async fn connect_through_proxy(
    project: &Project,
    alter: impl Fn(&str, &mut Vec<u8>) + Send + Sync + 'static,
) -> Client {
    let (node_url, alter) = (project.list_endpoints(&project.alice).remove(0), Arc::new(alter));
    let forward = move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| async move {
        let request = create_http_client()
            .request(method, format!("{node_url}{}", uri.path_and_query().unwrap()));
        let response = request.headers(headers).body(body).send().await.unwrap();
        let (status, mut body) = (response.status(), response.bytes().await.unwrap().to_vec());
        alter(uri.path(), &mut body);
        (status, body)
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options = ConnectionOptions::new([format!("http://{}", listener.local_addr().unwrap())]);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(forward)).into_future());
    Client::new(Connection::new(options).unwrap(), project.alice.credential())
}

#[tokio::test]
async fn lost_response_is_retried_without_a_duplicate() {
    let project = Project::start(1).await;
    let has_lost_response = AtomicBool::new(false);
    let lose_first_response = move |path: &str, body: &mut Vec<u8>| {
        if path == BATCH_PATH && !has_lost_response.swap(true, Ordering::Relaxed) {
            body.clear();
        }
    };
    let client = connect_through_proxy(&project, lose_first_response).await;
    let head = client.get_head(project.realm).await.unwrap();
    client.post_message(project.realm, project.tasks, "once").await.unwrap();
    assert_eq!(client.get_head(project.realm).await.unwrap().event_count, head.event_count + 1);
}

#[tokio::test]
async fn wide_invitation_is_sent_compressed_and_only_once() {
    let project = Project::start(1).await;
    let requests = Arc::new(std::sync::Mutex::new(Vec::new()));
    let recorded_requests = requests.clone();
    let refuse = move |uri: Uri, body: Bytes| async move {
        if uri.path() == BATCH_PATH {
            recorded_requests
                .lock()
                .unwrap()
                .push((uri.path_and_query().unwrap().to_string(), body.len() > 1 << 20));
        }
        let problem = Problem::from(reject!(Malformed, "the body is not Borsh"));
        (StatusCode::BAD_REQUEST, axum::Json(problem))
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options = ConnectionOptions::new([format!("http://{}", listener.local_addr().unwrap())]);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(refuse)).into_future());
    let credential = project.alice.credential();
    let action = Action::MemberAdd { member: credential.identity(), role: Role::Reader };
    let event =
        credential.sign_event(project.realm, project.tasks, Basis::ZERO, action, Bytes::new());

    Connection::new(options).unwrap().submit_once(&vec![event; 4096]).await.unwrap_err();

    let expected = [("/v1/batch?encoding=zlib".to_owned(), false)];
    assert_eq!(*requests.lock().unwrap(), expected);
}

/// The failures shrink the send window, and a retry that it cut would hide the put from the station.
#[tokio::test]
async fn lost_response_does_not_reorder_a_batch() {
    let project = Project::start(1).await;
    let (realm, circle) = (project.realm, project.tasks);
    let loss_count = Arc::new(AtomicUsize::new(0));
    let remaining_count = loss_count.clone();
    let lose_response = move |path: &str, body: &mut Vec<u8>| {
        if path == BATCH_PATH && remaining_count.load(Ordering::Relaxed) > 0 {
            remaining_count.fetch_sub(1, Ordering::Relaxed);
            body.clear();
        }
    };
    let client = connect_through_proxy(&project, lose_response).await;
    let value = vec![0; 100_000];
    let posts = vec![Draft::new(circle, Action::MessagePost, value.clone()); 3];
    client.send_all(realm, posts).await.unwrap();
    let expected = ExpectedVersion::Any;
    let put = client.create_record_draft(realm, circle, "key", value, expected).await.unwrap();
    let key = client.hash_record_key(realm, circle, "key").await.unwrap();
    let deletion = Action::RecordDelete { key, expected, override_hold: false };
    let body = encode(&RecordBody { key: "key".into(), value: Bytes::new() });
    loss_count.store(8, Ordering::Relaxed);

    let results = client.send_all(realm, vec![Draft::new(circle, deletion, body), put]).await;

    // If the window held only the deletion, its delayed copy could follow the put, which is not sent.
    let results = results.unwrap();
    assert!(results[0].is_err(), "{results:?}");
    let record = client.get_record(realm, circle, "key").await.unwrap();
    assert_eq!(record.is_some(), results[1].is_ok(), "{results:?}");
}

#[tokio::test]
async fn altered_receipt_is_not_reported_as_committed() {
    let project = Project::start(1).await;
    let alterations: [fn(&mut Receipt); 3] = [
        |receipt| receipt.header.number += 1,
        |receipt| receipt.entry_index += 1,
        |receipt| receipt.certificate.batch.signature.0[40] ^= 1,
    ];
    for alter_receipt in alterations {
        let alter = move |path: &str, body: &mut Vec<u8>| {
            if path == BATCH_PATH
                && let Some(Outcome::Committed(mut receipt)) =
                    decode::<Vec<Outcome>>(body).unwrap().pop()
            {
                alter_receipt(&mut receipt);
                *body = encode(&vec![Outcome::Committed(receipt)]);
            }
        };
        let result = connect_through_proxy(&project, alter)
            .await
            .post_message(project.realm, project.tasks, "text")
            .await;
        let Err(ClientError::Unknown { submission, .. }) = result else { panic!("{result:?}") };
        assert!(matches!(
            project.alice.connection().submit(&[*submission]).await[..],
            [Outcome::Committed(_)]
        ));
    }
}

#[tokio::test]
async fn altered_record_fails_its_proof() {
    let project = Project::start(1).await;
    project
        .alice
        .put_record(project.realm, project.tasks, "key", "value", ExpectedVersion::Any)
        .await
        .unwrap();
    for (pointer, replacement) in [
        ("/record/value/text", json!("forged")),
        ("/record/version", json!(1)),
        ("/record", Value::Null),
        ("/proof", Value::Null),
    ] {
        let alter = move |path: &str, body: &mut Vec<u8>| {
            if path.ends_with("/record") {
                let mut response: Value = serde_json::from_slice(body).unwrap();
                *response.pointer_mut(pointer).unwrap() = replacement.clone();
                *body = response.to_string().into_bytes();
            }
        };
        let result = connect_through_proxy(&project, alter)
            .await
            .get_record(project.realm, project.tasks, "key")
            .await;
        assert!(matches!(result, Err(ClientError::InvalidResponse(_))), "{pointer}: {result:?}");
    }
}

#[tokio::test]
async fn concurrent_first_writes_share_their_reads() {
    let project = Project::start(1).await;
    let (realm, tasks, read_count) = (project.realm, project.tasks, Arc::new(AtomicUsize::new(0)));
    for is_record in [false, true] {
        let counter = read_count.clone();
        let count_reads = move |path: &str, _: &mut Vec<u8>| {
            counter.fetch_add(path.starts_with("/v1/realms/").into(), Ordering::Relaxed);
        };
        let client = connect_through_proxy(&project, count_reads).await;
        let write = async |_| match is_record {
            true => client.put_record(realm, tasks, "key", "", ExpectedVersion::Any).await,
            false => client.post_message(realm, tasks, "").await,
        };
        futures::future::try_join_all((0..50).map(&write)).await.unwrap();
        assert_eq!(read_count.swap(0, Ordering::Relaxed), 1);
    }
}
