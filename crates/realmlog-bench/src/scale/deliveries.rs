//! Records when each of many nodes applies each commit of one realm.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use parking_lot::Mutex;
use realmlog_protocol::{Basis, RealmId};
use realmlog_testkit::{Feed, Node, retry_until_ok};
use tokio::task::JoinSet;

use super::traffic::TrafficLog;
use crate::clock::get_time;
use crate::model::Micros;
use crate::report::LatencyHistogram;

/// A node writes to its feed at most once per interval. The wait counts as latency.
const FEED_INTERVAL: Duration = Duration::from_millis(10);

/// One node's ascending commit numbers, each with the time at which it was reported.
#[derive(Default)]
struct Timeline(Mutex<Vec<(u64, Micros)>>);

impl Timeline {
    async fn record_feed(self: Arc<Self>, mut feed: Feed, realm: RealmId) {
        while let Ok(records) = feed.read_records().await {
            let last_record = records.iter().rfind(|record| record.realm == realm);
            self.0.lock().extend(last_record.map(|record| (record.commit_number, get_time())));
        }
    }

    fn find_time(&self, commit: Basis) -> Option<Micros> {
        let reports = self.0.lock();
        let index = reports.partition_point(|(number, _)| *number < commit.commit_number);
        reports.get(index).map(|(_, time)| *time)
    }
}

pub struct DeliveryRecorder {
    timelines: Vec<(Arc<Node>, Arc<Timeline>)>,
    _tasks: JoinSet<()>,
}

impl DeliveryRecorder {
    pub async fn start(nodes: &[Arc<Node>], realm: RealmId) -> Result<Self> {
        let feeds = nodes.iter().map(|node| node.operator().open_feed(FEED_INTERVAL));
        let (mut timelines, mut tasks) = (Vec::new(), JoinSet::new());
        for (node, feed) in nodes.iter().zip(try_join_all(feeds).await?) {
            let timeline = Arc::<Timeline>::default();
            tasks.spawn(timeline.clone().record_feed(feed, realm));
            timelines.push((node.clone(), timeline));
        }
        Ok(Self { timelines, _tasks: tasks })
    }

    /// Leaves `node` out of all results.
    pub fn remove_node(&mut self, node: &Node) {
        self.timelines.retain(|(other, _)| other.id() != node.id());
    }

    /// Returns the time at which the last node reported `commit`.
    pub async fn wait_for_commit(&self, commit: Basis, timeout: Duration) -> Result<Micros> {
        retry_until_ok(timeout, || async {
            self.list_times(commit).try_fold(0, |latest: Micros, time| Ok(latest.max(time?)))
        })
        .await
    }

    /// Returns the latencies at all nodes of the posts that were scheduled in `interval`.
    pub fn compute_latencies(
        &self,
        log: &TrafficLog,
        interval: &Range<Micros>,
    ) -> Result<LatencyHistogram> {
        let mut latencies = LatencyHistogram::default();
        for sample in log.samples.iter().filter(|sample| interval.contains(&sample.scheduled_time))
        {
            for time in self.list_times(sample.commit) {
                latencies.record(time?.saturating_sub(sample.scheduled_time));
            }
        }
        Ok(latencies)
    }

    fn list_times(&self, commit: Basis) -> impl Iterator<Item = Result<Micros>> {
        self.timelines.iter().map(move |(node, timeline)| {
            let describe = || format!("{node} has not reported commit {}", commit.commit_number);
            timeline.find_time(commit).with_context(describe)
        })
    }
}
