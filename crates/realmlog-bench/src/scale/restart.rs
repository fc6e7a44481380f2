//! `bench restart`: the time until a killed node with a long history and many realms serves again.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use realmlog_client::{Client, Connection, ConnectionOptions, EventQuery};
use realmlog_protocol::RealmId;
use realmlog_testkit::{Organization, retry_until_ok};
use serde::Serialize;

use super::checks::ExpectedHead;
use super::history_cache::HistoryArguments;
use super::large_realm::LargeRealm;
use super::setup::ServerArguments;
use super::traffic::observe_interval;
use crate::observer::Violations;
use crate::session::report_progress;

const CONCURRENT_REALM_CREATIONS: usize = 256;
const RESTART_TIMEOUT: Duration = Duration::from_secs(120);

/// The arguments of `bench restart`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: HistoryArguments,
    /// Realms beside the one with the long history
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u16).range(1..))]
    realms: u16,
    /// Live events per second
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u64).range(10..=100_000))]
    rate: u64,
    /// Seconds of live traffic before the first kill. A restart replays what no checkpoint covers
    #[arg(long, default_value_t = 30)]
    duration: u16,
    #[command(flatten)]
    server: ServerArguments,
}

/// `docs/benchmarks.md` defines the fields.
#[derive(Serialize)]
pub struct Figures {
    member_restart_seconds: f64,
    station_restart_seconds: f64,
    event_count: u64,
}

pub async fn run(arguments: Arguments) -> Result<(Figures, Violations)> {
    let realm = LargeRealm::start(&arguments.server, &arguments.history, &[], Vec::new()).await?;
    report_progress(format!("creating {} realms", arguments.realms));
    let creations = stream::iter(0..arguments.realms)
        .map(|_| ExpectedHead::create_pair_realm(&realm.administrator, &realm.writer));
    let small_realms: Vec<_> = creations.buffered(CONCURRENT_REALM_CREATIONS).try_collect().await?;

    let traffic = realm.start_traffic(arguments.rate).await?;
    observe_interval(arguments.duration.into()).await;
    let ids = [realm.id, small_realms[0].realm];
    let figures = Figures {
        member_restart_seconds: time_restart(&realm.member, &realm.writer, ids).await?,
        station_restart_seconds: time_restart(&realm.station, &realm.administrator, ids).await?,
        event_count: realm.event_count,
    };

    report_progress("checking the logs");
    let (log, nodes) = (traffic.stop().await?, realm.federation.list_local_nodes());
    let mut violations = log.check_nodes(realm.id, realm.event_count, &nodes).await?;
    for head in small_realms {
        head.check_nodes(&nodes, &mut violations).await?;
    }
    Ok((figures, violations))
}

/// Kills the leader of `organization`. Returns the seconds until that node has served `person` a
/// page of each of `realms` that reflects the head from before the kill.
async fn time_restart(
    organization: &Organization,
    person: &Client,
    realms: [RealmId; 2],
) -> Result<f64> {
    let node = organization.wait_for_leader().await?;
    let options = ConnectionOptions {
        retry_timeout: Duration::ZERO,
        ..ConnectionOptions::new([node.client_url()])
    };
    let reader = Client::new(Connection::new(options)?, person.credential());
    let mut queries = Vec::new();
    for realm in realms {
        let min_commit = Some(person.get_head(realm).await?.commit_number);
        queries.push((realm, EventQuery { min_commit, ..EventQuery::default() }));
    }
    report_progress(format!("killing {node}"));
    let start_time = Instant::now();
    node.restart()?;
    for (realm, query) in &queries {
        retry_until_ok(RESTART_TIMEOUT, || async { Ok(reader.list_events(*realm, query).await?) })
            .await?;
    }
    Ok(start_time.elapsed().as_secs_f64())
}
