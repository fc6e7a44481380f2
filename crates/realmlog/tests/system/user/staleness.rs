//! A subscription says when committed events may be delayed.

use std::process::Stdio;

use realmlog_client::{
    Client, Connection, ConnectionOptions, StaleReason, Subscription, SubscriptionItem,
};
use realmlog_testkit::Node;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::timeout;

use super::{Project, get_text};
use crate::support::TIMEOUT;

/// Each progress is at most one heartbeat after the previous one, so counting them bounds the
/// delay without depending on the machine's speed.
const MAX_OUTDATED_HEARTBEATS: usize = 4;

async fn subscribe_at(project: &Project, node: &Node) -> Subscription {
    let connection = Connection::new(ConnectionOptions::new([node.client_url()])).unwrap();
    let client = Client::new(connection, project.bob.credential());
    client.subscribe(project.realm, project.create_live_query(None).await)
}

/// Returns how many progress items had another reason than `expected`.
async fn wait_for_reason(subscription: &mut Subscription, expected: Option<StaleReason>) -> usize {
    let count_items = async {
        for count in 0.. {
            let item = subscription.next_item().await.unwrap();
            if matches!(item, SubscriptionItem::Progress(progress) if progress.stale_reason == expected)
            {
                return count;
            }
        }
        unreachable!()
    };
    timeout(TIMEOUT, count_items).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn streams_at_every_node_report_a_frozen_and_a_killed_station() {
    let project = Project::start(3).await;
    let (station, member) =
        (project.federation.organization(0), project.federation.organization(1));
    let mut subscriptions = Vec::new();
    for node in member.nodes() {
        subscriptions.push(subscribe_at(&project, node).await);
    }
    let mut wait_for_all = async |expected| {
        let waits = subscriptions.iter_mut().map(|item| wait_for_reason(item, expected));
        futures::future::join_all(waits).await.into_iter().max().unwrap()
    };
    wait_for_all(None).await;

    station.nodes().iter().for_each(|node| node.pause().unwrap());
    assert!(wait_for_all(Some(StaleReason::StationUnreachable)).await <= MAX_OUTDATED_HEARTBEATS);
    for node in station.nodes() {
        node.resume().await.unwrap();
    }
    wait_for_all(None).await;
    project.alice.post_message(project.realm, project.tasks, "later").await.unwrap();
    for subscription in &mut subscriptions {
        assert_eq!(get_text(&subscription.next_event().await.unwrap()), "later");
    }

    let mut new_subscription = subscribe_at(&project, member.node(0)).await;
    station.nodes().iter().for_each(|node| node.kill().unwrap());
    wait_for_reason(&mut subscriptions[0], Some(StaleReason::StationUnreachable)).await;
    assert_eq!(
        wait_for_reason(&mut new_subscription, Some(StaleReason::StationUnreachable)).await,
        0
    );
    member.node(0).kill().unwrap();
    wait_for_reason(&mut new_subscription, Some(StaleReason::Reconnecting)).await;
}

#[tokio::test]
async fn tail_warns_on_standard_error_while_the_station_is_down() {
    let project = Project::start(1).await;
    let (cli, station) = (project.create_cli(), project.federation.organization(0));
    station.node(0).kill().unwrap();
    let mut command = cli.build_command(&format!("tail {} -c bob", project.realm));
    let mut tail = command.stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(tail.stderr.take().unwrap()).lines();
    let mut wait_for_line = async |expected: &str| {
        while !timeout(TIMEOUT, lines.next_line())
            .await
            .unwrap()
            .unwrap()
            .unwrap()
            .contains(expected)
        {}
    };

    wait_for_line("may be stale: the realm's station is unreachable").await;
    station.node(0).start().unwrap();
    wait_for_line("current again").await;
}
