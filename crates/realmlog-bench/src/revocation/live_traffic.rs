//! Single events of signers who have no backlog, sent on a fixed schedule.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use realmlog_protocol::{Outcome, Signable, Submission};
use tokio::time::{Instant, sleep_until};

use super::flood::Flood;
use super::scenario::Scenario;
use crate::report::LatencyHistogram;

/// Spreads consecutive events over the organizations.
const AGENT_STRIDE: usize = 107;
const INTERVAL: Duration = Duration::from_millis(1);

/// Sends events for `duration`, and returns the latencies from their scheduled times.
pub async fn send_live_traffic(flood: &Flood, duration: Duration) -> Result<LatencyHistogram> {
    let start_time = Instant::now();
    let event_count = duration.div_duration_f64(INTERVAL) as u32;
    let mut posts: FuturesUnordered<_> = (0..event_count)
        .map(|index| send_post(flood, index as usize, start_time + INTERVAL * index))
        .collect();
    let mut latencies = LatencyHistogram::default();
    while let Some(latency) = posts.try_next().await? {
        latencies.record(latency.as_micros() as u64);
    }
    Ok(latencies)
}

async fn send_post(flood: &Flood, index: usize, scheduled_time: Instant) -> Result<Duration> {
    sleep_until(scheduled_time).await;
    let Scenario { live_agents, realms, .. } = &flood.scenario;
    let (agent, realm_index) =
        (&live_agents[index * AGENT_STRIDE % live_agents.len()], index % realms.len());
    let credential = agent.credential();
    let (event, body) = realms[realm_index].build_post(&credential, rand::random());
    let submission = Submission { event: event.sign(credential.key()), body: Some(body) };
    let outcomes = agent.connection().submit(std::slice::from_ref(&submission)).await;
    let latency = scheduled_time.elapsed();
    let [Outcome::Committed(receipt)] = &outcomes[..] else {
        bail!("a live event was not committed: {outcomes:?}")
    };
    flood
        .record_receipt(agent.connection(), &(realm_index, submission), receipt, &mut None)
        .await?;
    Ok(latency)
}
