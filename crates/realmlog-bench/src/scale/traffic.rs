//! Open-loop posts to one realm, from a thread of their own, until they are stopped.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use realmlog_client::{Client, Connection, ConnectionOptions, Credential};
use realmlog_protocol::{Action, Basis, OrganizationId, Outcome, RealmId, Submission};
use realmlog_testkit::Organization;
use tokio::sync::oneshot;

use crate::clock::{get_time, sleep_until};
use crate::model::Micros;
use crate::observer::{ViolationKind, Violations};
use crate::report::LatencyHistogram;

const DISPATCH_INTERVAL: Micros = 2_000;
const WARM_UP_DURATION: Duration = Duration::from_secs(2);
const BODY: Bytes = Bytes::from_static(&[b'x'; 256]);

/// A signer and the way to its organization.
pub struct Writer(ConnectionOptions, Credential);

impl Writer {
    pub fn new(organization: &Organization, person: &Client) -> Self {
        Self(organization.get_connection_options(), person.credential())
    }
}

/// One committed post.
pub struct Sample {
    pub writer_index: usize,
    pub scheduled_time: Micros,
    pub commit_latency: Micros,
    pub commit: Basis,
}

/// What the writers sent and received.
#[derive(Default)]
pub struct TrafficLog {
    pub samples: Vec<Sample>,
    pub violations: Violations,
}

impl TrafficLog {
    /// Returns the commit p99 of the posts scheduled in `interval`, by one writer or by all.
    pub fn compute_p99_ms(&self, interval: &Range<Micros>, writer_index: Option<usize>) -> f64 {
        let mut latencies = LatencyHistogram::default();
        for sample in &self.samples {
            if interval.contains(&sample.scheduled_time)
                && writer_index.is_none_or(|index| index == sample.writer_index)
            {
                latencies.record(sample.commit_latency);
            }
        }
        latencies.get_quantile_ms(0.99)
    }
}

/// Running traffic. Dropping it stops the traffic.
pub struct LiveTraffic {
    stop_sender: oneshot::Sender<()>,
    result: oneshot::Receiver<Result<TrafficLog>>,
}

impl LiveTraffic {
    /// Starts posting to the root circle of `realm`, whose head `reader` knows, and returns after
    /// a warm-up.
    pub async fn start(
        reader: &Client,
        realm: RealmId,
        writers: Vec<Writer>,
        events_per_second: u64,
    ) -> Result<Self> {
        let head = reader.get_head(realm).await?;
        let sender = Sender {
            realm,
            station: head.station,
            basis: head.get_basis().into(),
            log: RefCell::default(),
        };
        let ((stop_sender, stop), (result_sender, result)) =
            (oneshot::channel(), oneshot::channel());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::spawn(move || {
            let posts = sender.send_until_stopped(writers, events_per_second, stop);
            let _ = result_sender.send(runtime.block_on(posts).map(|()| sender.log.take()));
        });
        tokio::time::sleep(WARM_UP_DURATION).await;
        Ok(Self { stop_sender, result })
    }

    /// Waits for the answers to all posts. Fails if one did not commit.
    pub async fn stop(self) -> Result<TrafficLog> {
        drop(self.stop_sender);
        self.result.await?
    }
}

/// Sleeps for `seconds`, and returns the interval that has passed.
pub async fn observe_interval(seconds: u64) -> Range<Micros> {
    let start_time = get_time();
    tokio::time::sleep(Duration::from_secs(seconds)).await;
    start_time..get_time()
}

pub fn count_seconds(interval: &Range<Micros>) -> f64 {
    (interval.end - interval.start) as f64 / 1e6
}

struct Sender {
    realm: RealmId,
    station: OrganizationId,
    basis: Cell<Basis>,
    log: RefCell<TrafficLog>,
}

impl Sender {
    async fn send_until_stopped(
        &self,
        writers: Vec<Writer>,
        events_per_second: u64,
        mut stop: oneshot::Receiver<()>,
    ) -> Result<()> {
        let connect = |Writer(options, signer)| Ok(Client::new(Connection::new(options)?, signer));
        let clients = writers.into_iter().map(connect).collect::<Result<Vec<_>>>()?;
        let (start_time, mut requests) = (get_time(), FuturesUnordered::new());
        let (mut time, mut sent_count, mut writer_index) = (start_time, 0, 0);
        loop {
            tokio::select! {
                _ = &mut stop => return requests.try_collect().await,
                Some(result) = requests.next() => result?,
                () = sleep_until(time) => {
                    let due_count = (time - start_time) * events_per_second / 1_000_000 - sent_count;
                    if due_count > 0 {
                        writer_index = (writer_index + 1) % clients.len();
                        let client = &clients[writer_index];
                        requests.push(self.send_posts(client, writer_index, time, due_count));
                    }
                    (time, sent_count) = (time + DISPATCH_INTERVAL, sent_count + due_count);
                }
            }
        }
    }

    async fn send_posts(
        &self,
        client: &Client,
        writer_index: usize,
        scheduled_time: Micros,
        count: u64,
    ) -> Result<()> {
        let (credential, mut violations) = (client.credential(), Violations::default());
        let posts: Vec<_> =
            (0..count).map(|_| sign_post(&credential, self.realm, self.basis.get())).collect();
        let commits =
            commit_events(client.connection(), self.station, &posts, &mut violations).await?;
        let (commit_latency, mut log) = (get_time() - scheduled_time, self.log.borrow_mut());
        log.violations.merge(&violations);
        for commit in commits {
            if commit.commit_number > self.basis.get().commit_number {
                self.basis.set(commit);
            }
            log.samples.push(Sample { writer_index, scheduled_time, commit_latency, commit });
        }
        Ok(())
    }
}

pub fn sign_post(signer: &Credential, realm: RealmId, basis: Basis) -> Submission {
    signer.sign_event(realm, realm.get_root_circle(), basis, Action::MessagePost, BODY)
}

/// Submits valid events, verifies their receipts, and returns the commit of each.
pub async fn commit_events(
    connection: &Connection,
    station: OrganizationId,
    submissions: &[Submission],
    violations: &mut Violations,
) -> Result<Vec<Basis>> {
    let (mut commits, mut verified_hash) = (Vec::new(), None);
    for (outcome, submission) in connection.submit(submissions).await.iter().zip(submissions) {
        let Outcome::Committed(receipt) = outcome else {
            bail!("a valid event was not committed: {outcome:?}")
        };
        let hash = receipt.header.compute_hash();
        let is_certified = verified_hash.replace(hash) == Some(hash)
            || connection.verify_certificate(hash, &receipt.certificate).await? == station;
        let is_valid = is_certified && receipt.includes_event(&submission.event.compute_id());
        violations.record(ViolationKind::InvalidReceipts, u64::from(!is_valid), || {
            format!("the receipt for {} is invalid", receipt.get_cursor())
        });
        commits.push(receipt.header.get_basis());
    }
    Ok(commits)
}
