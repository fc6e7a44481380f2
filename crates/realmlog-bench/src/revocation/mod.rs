//! `bench revocation`: revokes a person with 100 agents while events are backed up everywhere.
//!
//! The scenario runs twice on new federations, first without the revocation as a control.

mod flood;
mod live_traffic;
mod run;
mod scenario;

use std::fmt;
use std::path::PathBuf;

use anyhow::Result;
use serde::Serialize;

use crate::observer::Violations;
use run::Run;

/// The arguments of `bench revocation`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Signed events that are backed up at the revocation: 40% committed but not applied by a
    /// lagging peer, and the rest in server queues or behind backpressure
    #[arg(long, default_value_t = 5_000_000, value_parser = clap::value_parser!(u64).range(1..=50_000_000))]
    queued_events: u64,
    /// Realms over which the events are spread
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u16).range(5..))]
    realms: u16,
    /// Run the nodes from this executable, to compare two builds under one generator
    #[arg(long, value_name = "PATH")]
    server_binary: Option<PathBuf>,
}

/// Where the backed-up events were at the revocation, as the clients saw it.
#[derive(Clone, Copy, Serialize)]
struct QueuedEvents {
    /// Committed, and not applied by the lagging peer.
    lagging_peer: u64,
    /// Sent and not answered.
    server_queues: u64,
    /// Signed, and either not sent or waiting after an `overloaded` answer.
    client_backpressure: u64,
}

/// The result of `bench revocation`.
#[derive(Serialize)]
pub struct RevocationReport {
    pub violation_count: u64,
    violations: Violations,
    /// From sending the revocation to its commit number.
    revocation_commit_ms: f64,
    /// From sending the revocation until every reachable station's leader reports that it has
    /// accepted it, after which the revocation precedes every event that the leader proposes.
    enforcement_ms: f64,
    /// Signature checks beyond one per event that a node queued or applied, by the nodes' counters.
    signatures_reverified: u64,
    queued_events: QueuedEvents,
    /// Events answered `overloaded` before the revocation. Above 0, the server queues were full.
    overloaded_answer_count: u64,
    live_p99_ratio: f64,
    live_p99_ms: f64,
    control_p99_ms: f64,
    committed_event_count: u64,
    refused_event_count: u64,
    /// From reconnecting the lagging peer until it had applied everything.
    catch_up_seconds: f64,
}

/// Runs the control and then the scenario.
pub async fn run(arguments: Arguments) -> Result<RevocationReport> {
    eprintln!("control run");
    let control = Run::start(&arguments).await?;
    let control_p99_ms = control.measure_live_p99_ms().await?;
    let mut violations = control.abandon();

    eprintln!("revocation run");
    let run = Run::start(&arguments).await?;
    let (queued_events, overloaded_answer_count) = run.count_backlog();
    let (live_p99_ms, timing) = tokio::try_join!(run.measure_live_p99_ms(), run.revoke_person())?;
    let totals = run.drain_and_check().await?;
    violations.merge(&totals.violations);
    Ok(RevocationReport {
        violation_count: violations.count_all(),
        violations,
        revocation_commit_ms: timing.commit.as_secs_f64() * 1e3,
        enforcement_ms: timing.enforcement.as_secs_f64() * 1e3,
        signatures_reverified: totals.signatures_reverified,
        queued_events,
        overloaded_answer_count,
        live_p99_ratio: live_p99_ms / control_p99_ms,
        live_p99_ms,
        control_p99_ms,
        committed_event_count: totals.committed_event_count,
        refused_event_count: totals.refused_event_count,
        catch_up_seconds: totals.catch_up_duration.as_secs_f64(),
    })
}

impl fmt::Display for RevocationReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let QueuedEvents { lagging_peer, server_queues, client_backpressure } = self.queued_events;
        writeln!(
            formatter,
            "backed up: {lagging_peer} at the lagging peer, {server_queues} in servers, {client_backpressure} at clients"
        )?;
        writeln!(
            formatter,
            "revocation: committed in {:.1} ms, enforced at every reachable station in {:.1} ms",
            self.revocation_commit_ms, self.enforcement_ms
        )?;
        writeln!(
            formatter,
            "other signers' p99: {:.1} ms, {:.2} times the control's {:.1} ms",
            self.live_p99_ms, self.live_p99_ratio, self.control_p99_ms
        )?;
        writeln!(
            formatter,
            "answers: {} committed, {} refused as revoked",
            self.committed_event_count, self.refused_event_count
        )?;
        writeln!(
            formatter,
            "lagging peer caught up in {:.1} s; signatures verified again: {}",
            self.catch_up_seconds, self.signatures_reverified
        )?;
        write!(formatter, "violations: {}", self.violation_count)?;
        self.violations.examples.iter().try_for_each(|example| write!(formatter, "\n  {example}"))
    }
}
