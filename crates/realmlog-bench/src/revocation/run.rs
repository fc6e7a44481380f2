//! The steps of one run: build the backlog, revoke, drain, and compare every node with the receipts.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_client::Client;
use realmlog_testkit::{HeadView, LocalFederation, partition_nodes};
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::flood::{Flood, Phase, STREAMS_PER_AGENT, Stream, Tally};
use super::live_traffic::send_live_traffic;
use super::scenario::{LAGGING_ORGANIZATION, Scenario, WRITER_COUNT};
use super::{Arguments, QueuedEvents};
use crate::observer::{ViolationKind, Violations};

const WARM_UP_DURATION: Duration = Duration::from_secs(1);
/// How long the live traffic is measured, from the revocation on.
const MEASUREMENT_DURATION: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const HEAD_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The final comparison times out once no node has advanced for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_FLOOD_THREADS: usize = 6;

/// The threads of the backlog's clients, which must not delay the measured requests.
struct FloodRuntime(Option<Runtime>);

impl Drop for FloodRuntime {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// A federation whose backlog has reached its size.
pub struct Run {
    flood: Arc<Flood>,
    streams: JoinSet<Result<()>>,
    administrator: Client,
    _runtime: FloodRuntime,
    federation: LocalFederation,
}

/// Times from sending the revocation.
pub struct RevocationTiming {
    pub commit: Duration,
    pub enforcement: Duration,
}

pub struct Totals {
    pub violations: Violations,
    pub committed_event_count: u64,
    pub refused_event_count: u64,
    pub signatures_reverified: u64,
    pub catch_up_duration: Duration,
}

impl Run {
    pub async fn start(arguments: &Arguments) -> Result<Self> {
        let (federation, scenario) = Scenario::create(arguments).await?;
        let administrator = scenario.organizations[0].connect_administrator().await?;
        let connections = scenario
            .organizations
            .iter()
            .map(|organization| organization.connect())
            .collect::<Result<Vec<_>>>()?;
        let tally =
            Tally { committed_counts_by_realm: vec![0; scenario.realms.len()], ..Tally::default() };
        let flood = Arc::new(Flood {
            scenario,
            phase: watch::Sender::new(Phase::Signing),
            tally: Mutex::new(tally),
        });

        let lagging_target = (arguments.queued_events * 2).div_ceil(5);
        let stream_count = flood.scenario.agents.len() * STREAMS_PER_AGENT;
        let backlog_count =
            ((arguments.queued_events - lagging_target) as usize).div_ceil(stream_count).max(1);
        let thread_count =
            std::thread::available_parallelism()?.get().div_ceil(4).min(MAX_FLOOD_THREADS);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(thread_count)
            .enable_all()
            .build()?;
        let (mut streams, mut initial_event_count) = (JoinSet::new(), 0);
        for index in 0..stream_count {
            let connection =
                connections[flood.scenario.agents[index / STREAMS_PER_AGENT].organization].clone();
            let stream = Stream { flood: flood.clone(), connection, index, backlog_count };
            initial_event_count += stream.count_initial_events();
            streams.spawn_on(stream.run(), runtime.handle());
        }
        let mut run = Self {
            flood,
            streams,
            administrator,
            _runtime: FloodRuntime(Some(runtime)),
            federation,
        };
        eprintln!("  signing {initial_event_count} events");
        run.wait_for_tally(|tally| tally.unanswered_count >= initial_event_count).await?;
        run.build_peer_backlog(lagging_target).await?;
        Ok(run)
    }

    async fn build_peer_backlog(&mut self, event_count: u64) -> Result<()> {
        eprintln!("  committing {event_count} events behind a peer");
        self.flood.phase.send_replace(Phase::WarmingUp);
        send_live_traffic(&self.flood, WARM_UP_DURATION).await?;
        // The first response names the leader, and the second request connects to it.
        for _ in 0..2 {
            self.administrator.connection().get_control_head().await?;
        }
        let organizations = &self.flood.scenario.organizations;
        let station_nodes: Vec<_> = organizations[..WRITER_COUNT]
            .iter()
            .flat_map(|station| station.nodes().to_vec())
            .collect();
        partition_nodes(organizations[LAGGING_ORGANIZATION].nodes(), &station_nodes).await?;
        self.flood.phase.send_replace(Phase::PeerLagging);
        self.wait_for_tally(|tally| tally.lagging_count >= event_count).await?;
        self.confirm_peer_backlog(event_count).await
    }

    /// Fails unless every node of the lagging peer lacks at least `event_count` committed events.
    async fn confirm_peer_backlog(&self, event_count: u64) -> Result<()> {
        let scenario = &self.flood.scenario;
        let setup_count: u64 = scenario.realms.iter().map(|realm| realm.setup_event_count).sum();
        let committed_count =
            setup_count + self.flood.tally.lock().committed_counts_by_realm.iter().sum::<u64>();
        for node in scenario.organizations[LAGGING_ORGANIZATION].nodes() {
            let applied_count: u64 =
                node.operator().list_heads().await?.iter().map(|head| head.event_count).sum();
            ensure!(
                applied_count + event_count <= committed_count,
                "{node} has applied {applied_count} of {committed_count} events; expected it to lack {event_count}"
            );
        }
        Ok(())
    }

    async fn wait_for_tally(&mut self, condition: impl Fn(&Tally) -> bool) -> Result<()> {
        while !condition(&self.flood.tally.lock()) {
            self.streams.try_join_next().transpose()?.transpose()?;
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns the backlog and the number of `overloaded` answers so far.
    pub fn count_backlog(&self) -> (QueuedEvents, u64) {
        let tally = self.flood.tally.lock();
        let client_backpressure = tally.unanswered_count - tally.in_flight_count;
        (
            QueuedEvents {
                lagging_peer: tally.lagging_count,
                server_queues: tally.in_flight_count,
                client_backpressure,
            },
            tally.overloaded_count,
        )
    }

    pub async fn measure_live_p99_ms(&self) -> Result<f64> {
        Ok(send_live_traffic(&self.flood, MEASUREMENT_DURATION).await?.get_quantile_ms(0.99))
    }

    pub async fn revoke_person(&self) -> Result<RevocationTiming> {
        let stations = self.flood.scenario.organizations[1..WRITER_COUNT].iter();
        let leaders =
            futures::future::try_join_all(stations.map(|station| station.wait_for_leader()))
                .await?;
        self.flood.phase.send_replace(Phase::Revoking);
        let start_time = Instant::now();
        self.administrator
            .revoke_grant(self.flood.scenario.revoked_person.credential().grant_id())
            .await?;
        let commit = start_time.elapsed();
        self.flood.phase.send_replace(Phase::Revoked);
        for leader in leaders {
            while leader.operator().get_counters().await?["station_notices_received"] == 0 {
                ensure!(
                    start_time.elapsed() < STALL_TIMEOUT,
                    "{leader} did not accept the revocation"
                );
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(RevocationTiming { commit, enforcement: start_time.elapsed() })
    }

    /// Ends the run without draining it, and returns the violations in the answers so far.
    pub fn abandon(self) -> Violations {
        self.flood.tally.lock().violations.clone()
    }

    pub async fn drain_and_check(mut self) -> Result<Totals> {
        eprintln!("  draining the backlog");
        self.flood.phase.send_replace(Phase::Draining);
        while let Some(result) = self.streams.join_next().await {
            result??;
        }
        eprintln!("  reconnecting the lagging peer");
        self.federation.heal_partitions().await?;
        let start_time = Instant::now();
        let mut violations = self.wait_for_expected_heads().await?;
        let (catch_up_duration, signatures_reverified) =
            (start_time.elapsed(), self.count_repeated_verifications().await?);
        let tally = self.flood.tally.lock();
        violations.merge(&tally.violations);
        let committed_event_count = tally.committed_counts_by_realm.iter().sum();
        Ok(Totals {
            violations,
            committed_event_count,
            refused_event_count: tally.refused_count,
            signatures_reverified,
            catch_up_duration,
        })
    }

    async fn wait_for_expected_heads(&self) -> Result<Violations> {
        let (mut last_count, mut last_progress_time) = (0, Instant::now());
        loop {
            let violations = self.compare_heads().await?;
            if std::mem::replace(&mut last_count, violations.count_all()) != last_count {
                last_progress_time = Instant::now();
            }
            if last_count == 0 || last_progress_time.elapsed() > STALL_TIMEOUT {
                return Ok(violations);
            }
            sleep(HEAD_POLL_INTERVAL).await;
        }
    }

    /// Every node must hold exactly the events that got receipts: the earlier ones of the revoked
    /// agents too, and nothing that the revocation added.
    async fn compare_heads(&self) -> Result<Violations> {
        let (mut violations, mut first_heads) = (Violations::default(), HashMap::default());
        let committed_counts = self.flood.tally.lock().committed_counts_by_realm.clone();
        for node in self.federation.list_local_nodes() {
            let heads: HashMap<_, HeadView> = node
                .operator()
                .list_heads()
                .await?
                .into_iter()
                .map(|head| (head.realm, head))
                .collect();
            for (realm, committed_count) in self.flood.scenario.realms.iter().zip(&committed_counts)
            {
                let (head, expected_count) =
                    (heads.get(&realm.id).copied(), realm.setup_event_count + committed_count);
                let actual_count = head.map_or(0, |head| head.event_count);
                let describe = || {
                    format!(
                        "{node} has {actual_count} events of realm {}, and {expected_count} have receipts",
                        realm.id
                    )
                };
                violations.record(
                    ViolationKind::LostCommits,
                    expected_count.saturating_sub(actual_count),
                    describe,
                );
                violations.record(
                    ViolationKind::DuplicateCommits,
                    actual_count.saturating_sub(expected_count),
                    describe,
                );
                let differs = actual_count == expected_count
                    && *first_heads.entry(realm.id).or_insert(head) != head;
                violations.record(ViolationKind::DigestMismatches, differs.into(), || {
                    format!("{node} has another head of realm {}", realm.id)
                });
            }
        }
        Ok(violations)
    }

    async fn count_repeated_verifications(&self) -> Result<u64> {
        let mut repeated_count = 0;
        for node in self.federation.list_local_nodes() {
            let counters = node.operator().get_counters().await?;
            for (verified, distinct) in [
                ("station_signed_events_verified", "station_signed_events_queued"),
                ("federation_events_verified", "federation_events_applied"),
            ] {
                let excess_count = counters[verified].saturating_sub(counters[distinct]);
                if excess_count > 0 {
                    eprintln!("  {node}: {verified} exceeds {distinct} by {excess_count}");
                }
                repeated_count += excess_count;
            }
        }
        Ok(repeated_count)
    }
}
