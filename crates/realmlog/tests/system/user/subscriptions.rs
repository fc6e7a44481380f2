//! Subscriptions: filtering, resumption, backpressure and the reasons for closing.

use std::time::Duration;

use futures::{StreamExt, stream};
use realmlog_client::{
    Client, Connection, ConnectionOptions, Draft, HEARTBEAT_INTERVAL, StaleReason, Subscription,
    SubscriptionItem,
};
use realmlog_protocol::{Action, CircleId, ErrorCode, Permission, Role};
use realmlog_testkit::partition_nodes;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::{HOUR, Project, get_error_code, get_text};
use crate::support::{Cli, TIMEOUT};

async fn open_subscription(
    project: &Project,
    reader: &Client,
    circle: Option<CircleId>,
) -> Subscription {
    let mut subscription = reader.subscribe(project.realm, project.create_live_query(circle).await);
    // The SDK reports a failed attempt as progress too, and then has no stream.
    loop {
        assert!(matches!(subscription.next_item().await.unwrap(), SubscriptionItem::Progress(_)));
        if subscription.get_stale_reason() != Some(StaleReason::Reconnecting) {
            return subscription;
        }
    }
}

async fn read_text(subscription: &mut Subscription) -> String {
    get_text(&timeout(TIMEOUT, subscription.next_event()).await.unwrap().unwrap()).to_owned()
}

async fn read_close_code(subscription: &mut Subscription) -> ErrorCode {
    get_error_code(timeout(TIMEOUT, subscription.next_event()).await.unwrap())
}

#[tokio::test]
async fn subscribers_of_one_realm_get_only_their_circles() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, private, .. } = &project;
    let agent = project.create_agent(alice, "agent", &[Permission::Read]).await;
    let mut wide = open_subscription(&project, alice, None).await;
    let mut narrow = open_subscription(&project, &agent, None).await;
    for number in 0..20 {
        for (circle, text) in [(private, "hidden".to_owned()), (tasks, number.to_string())] {
            alice.post_message(*realm, *circle, text.clone()).await.unwrap();
            assert_eq!(read_text(&mut wide).await, text);
        }
    }
    let (mut texts, mut skipped_count) = (Vec::new(), 0);
    while skipped_count < 20 || texts.len() < 20 {
        match timeout(TIMEOUT, narrow.next_item()).await.unwrap().unwrap() {
            SubscriptionItem::Event(event) => texts.push(get_text(&event).parse::<u32>().unwrap()),
            SubscriptionItem::Progress(progress) => skipped_count += progress.skipped_count,
        }
    }
    assert_eq!((texts, skipped_count), (Vec::from_iter(0..20), 20));
}

#[tokio::test]
async fn progress_does_not_show_the_sizes_of_hidden_events() {
    let project = Project::start(1).await;
    let Project { alice, realm, private, .. } = &project;
    let agent = project.create_agent(alice, "agent", &[Permission::Read]).await;
    // Two streams share one rendering, whose chunks end at a number of bytes.
    let _paused = open_subscription(&project, &agent, None).await;
    let mut subscription = open_subscription(&project, &agent, None).await;
    // The next release then carries a heartbeat.
    tokio::time::sleep(HEARTBEAT_INTERVAL - Duration::from_millis(950)).await;
    let drafts = vec![Draft::new(*private, Action::MessagePost, vec![0; 40 << 10]); 8];
    assert!(alice.send_all(*realm, drafts).await.unwrap().iter().all(Result::is_ok));

    let mut skipped_count = 0;
    while skipped_count < 8 {
        let item = timeout(TIMEOUT, subscription.next_item()).await.unwrap().unwrap();
        let SubscriptionItem::Progress(progress) = item else { panic!("{item:?}") };
        assert_eq!(progress.cursor.unwrap().entry_index, 4_095, "{progress:?}");
        skipped_count += progress.skipped_count;
    }
}

#[tokio::test]
async fn revocation_and_removal_close_streams_before_later_events() {
    let project = Project::start(1).await;
    let Project { alice, bob, realm, tasks, .. } = &project;
    let carol = project.federation.organization(0).enroll_person("carol").await.unwrap();
    for circle in [realm.get_root_circle(), *tasks] {
        alice
            .add_member(*realm, circle, carol.credential().identity(), Role::Reader)
            .await
            .unwrap();
    }
    let agent = project.create_agent(bob, "agent", &[Permission::Read]).await;
    let mut subscription = open_subscription(&project, &agent, None).await;
    bob.revoke_grant(agent.credential().grant_id()).await.unwrap();
    alice.post_message(*realm, *tasks, "later").await.unwrap();
    assert_eq!(read_close_code(&mut subscription).await, ErrorCode::GrantRevoked);

    for (member, circle, expected) in [
        (&carol, *tasks, ErrorCode::NotCircleMember),
        (bob, realm.get_root_circle(), ErrorCode::NotRealmMember),
    ] {
        let mut subscription = open_subscription(&project, member, Some(*tasks)).await;
        alice.remove_member(*realm, circle, member.credential().identity()).await.unwrap();
        alice.post_message(*realm, *tasks, "later").await.unwrap();
        assert_eq!(read_close_code(&mut subscription).await, expected);
    }
}

#[tokio::test]
async fn paused_subscriber_blocks_nobody_and_misses_nothing() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, .. } = &project;
    let mut paused = open_subscription(&project, alice, None).await;
    let mut active = open_subscription(&project, alice, None).await;
    let texts: Vec<_> =
        (0..400).map(|number| format!("{number}\n\nevent: close\n").repeat(1_000)).collect();
    for chunk in texts.chunks(20) {
        let drafts = chunk.iter().map(|text| Draft::new(*tasks, Action::MessagePost, text.clone()));
        alice.send_all(*realm, drafts.collect()).await.unwrap();
        for text in chunk {
            assert!(read_text(&mut active).await == *text);
        }
    }
    for text in texts {
        assert!(read_text(&mut paused).await == text);
    }
}

/// Returns the bytes in the kernel's send queue of the socket whose peer is `client`.
fn read_send_queue_bytes(client: &TcpStream) -> u64 {
    let ports = [client.peer_addr(), client.local_addr()]
        .map(|address| format!(":{:04X}", address.unwrap().port()));
    // The kernel skips rows when other sockets close while it lists them.
    let find_queue = |_| {
        let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let mut rows = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
        let row = rows.find(|row| row[1].ends_with(&ports[0]) && row[2].ends_with(&ports[1]))?;
        u64::from_str_radix(row[4].split_once(':')?.0, 16).ok()
    };
    (0..100).find_map(find_queue).expect("the connection is open")
}

#[tokio::test]
async fn paused_http1_subscriber_holds_little_kernel_memory() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, .. } = &project;
    let address = project.federation.organization(0).node(0).listen_addresses().client;
    let (mut paused, token) =
        (TcpStream::connect(address).await.unwrap(), alice.credential().create_read_token(HOUR));
    let request = format!(
        "GET /v1/realms/{realm}/subscription HTTP/1.1\r\nauthorization: Bearer {token}\r\n\r\n"
    );
    paused.write_all(request.as_bytes()).await.unwrap();
    let mut status_line = [0; 12];
    paused.read_exact(&mut status_line).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 200");

    let mut active = open_subscription(&project, alice, None).await;
    for _ in 0..8 {
        alice.post_message(*realm, *tasks, "x".repeat(1 << 20)).await.unwrap();
        assert_eq!(read_text(&mut active).await.len(), 1 << 20);
    }

    let byte_count = read_send_queue_bytes(&paused);
    assert!(byte_count < 512 << 10, "the send queue has {byte_count} bytes");
}

#[tokio::test]
async fn signer_at_its_limit_blocks_no_other_signer() {
    let project = Project::start(1).await;
    let agent = project.create_agent(&project.alice, "agent", &[Permission::Read]).await;
    let streams = stream::iter(0..4_096).map(|_| open_subscription(&project, &agent, None));
    let mut subscriptions: Vec<_> = streams.buffer_unordered(256).collect().await;

    let path = format!("/v1/realms/{}/subscription", project.realm);
    let response = project.build_request(&agent, "GET", &path).send().await.unwrap();
    assert_eq!(response.status(), 429);
    assert!(response.text().await.unwrap().contains("4096 subscriptions for one signer"));
    open_subscription(&project, &project.alice, None).await;
    subscriptions.pop();
    open_subscription(&project, &agent, None).await;
}

#[tokio::test]
async fn last_event_id_resumes_over_http1() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, .. } = &project;
    let first = alice.post_message(*realm, *tasks, "first").await.unwrap();
    alice.post_message(*realm, *tasks, "second").await.unwrap();
    let request = project.build_request(alice, "GET", &format!("/v1/realms/{realm}/subscription"));
    let mut response = request
        .header("last-event-id", first.get_cursor().to_string())
        .timeout(TIMEOUT)
        .send()
        .await
        .unwrap();
    let mut text = String::new();
    while !text.contains("second") {
        text += &String::from_utf8_lossy(&response.chunk().await.unwrap().unwrap());
    }
    assert_eq!(text.matches("event: event").count(), 1, "{text}");
}

#[tokio::test]
async fn stream_closes_without_a_majority_and_the_sdk_resumes_elsewhere() {
    let project = Project::start(3).await;
    let Project { alice, bob, realm, tasks, .. } = &project;
    let organization = project.federation.organization(1);
    let (first_node, other_nodes) = organization.nodes().split_at(1);
    let options = ConnectionOptions {
        retry_timeout: Duration::ZERO,
        ..ConnectionOptions::new([first_node[0].client_url()])
    };
    let pinned_reader = Client::new(Connection::new(options).unwrap(), bob.credential());
    let mut pinned = open_subscription(&project, &pinned_reader, None).await;
    // A new connection starts at the first node.
    let reader = Client::new(organization.connect().unwrap(), bob.credential());
    let mut resuming = open_subscription(&project, &reader, None).await;

    partition_nodes(first_node, other_nodes).await.unwrap();
    alice.post_message(*realm, *tasks, "during the partition").await.unwrap();
    assert_eq!(read_close_code(&mut pinned).await, ErrorCode::AuthorityUnavailable);
    assert_eq!(
        get_error_code(pinned_reader.get_head(*realm).await),
        ErrorCode::AuthorityUnavailable
    );
    assert_eq!(read_text(&mut resuming).await, "during the partition");

    project.federation.heal_partitions().await.unwrap();
    other_nodes[0].kill().unwrap();
    alice.post_message(*realm, *tasks, "after the crash").await.unwrap();
    assert_eq!(read_text(&mut resuming).await, "after the crash");
}

#[tokio::test]
async fn subscription_and_read_benchmarks_run() {
    let cli = Cli::new();
    let options = "--subscriptions 20 --paused 5 --agents 3 --realms 2 --duration 1";
    let report = cli.run_json(&format!("bench subscriptions {options}")).await;
    assert!(report["messages_per_second"].as_f64() > Some(0.0), "{report}");
    assert_eq!(cli.run_json("bench reads --events 1000").await["event_count"], 1_001);
}
