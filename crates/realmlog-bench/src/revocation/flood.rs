//! Keeps a fixed number of signed events unanswered, and checks every answer.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use realmlog_client::Connection;
use realmlog_protocol::{
    Body, ErrorCode, Event, Hash, Outcome, Receipt, Signature, Signed, Submission,
};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::scenario::{Agent, Realm, STATION_PATTERN, Scenario};
use crate::observer::{ViolationKind, Violations};

/// Requests that each agent keeps in flight. Together they exceed the servers' queues.
pub const STREAMS_PER_AGENT: usize = 6;
const MAX_EVENTS_PER_REQUEST: usize = 100;
/// A request moves to the next realm of its station after this many events.
const EVENTS_PER_REALM: usize = 10;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(300);
const RETRY_DELAY_MS: std::ops::Range<u64> = 100..300;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    Signing,
    WarmingUp,
    PeerLagging,
    Revoking,
    /// The revocation has its commit number.
    Revoked,
    /// No more events are signed.
    Draining,
}

/// What the clients have sent and received.
#[derive(Default)]
pub struct Tally {
    pub unanswered_count: u64,
    pub in_flight_count: u64,
    /// Committed events that were first sent after the lagging peer was cut off.
    pub lagging_count: u64,
    pub overloaded_count: u64,
    pub refused_count: u64,
    pub committed_counts_by_realm: Vec<u64>,
    pub violations: Violations,
}

pub struct Flood {
    pub scenario: Scenario,
    pub phase: watch::Sender<Phase>,
    pub tally: Mutex<Tally>,
}

/// One request at a time from one agent.
pub struct Stream {
    pub flood: Arc<Flood>,
    pub connection: Connection,
    pub index: usize,
    /// The number of signed events that the stream keeps unanswered, at least.
    pub backlog_count: usize,
}

/// An event on its way, with the index of its realm.
type Pending = (usize, Submission);

impl Stream {
    pub async fn run(self) -> Result<()> {
        let request_count = self.backlog_count.div_ceil(MAX_EVENTS_PER_REQUEST);
        let mut backlog = VecDeque::with_capacity(request_count);
        for request_number in 0..request_count {
            backlog.push_back(self.sign_request(request_number));
            tokio::task::yield_now().await;
        }
        self.flood.phase.subscribe().wait_for(|phase| *phase > Phase::Signing).await?;
        while let Some((request_number, signatures)) = backlog.pop_front() {
            let build_pending = |(position, signature)| {
                let (realm_index, (content, body)) = self.build_post(request_number, position);
                (realm_index, Submission { event: Signed { content, signature }, body: Some(body) })
            };
            self.submit_until_final(
                signatures.into_iter().enumerate().map(build_pending).collect(),
            )
            .await?;
            if *self.flood.phase.borrow() < Phase::Draining {
                backlog.push_back(self.sign_request(request_number + request_count));
            }
            self.flood.tally.lock().unanswered_count -= self.count_request_events() as u64;
        }
        Ok(())
    }

    /// Returns the number of events that the stream signs before it sends any.
    pub fn count_initial_events(&self) -> u64 {
        (self.backlog_count.div_ceil(MAX_EVENTS_PER_REQUEST) * self.count_request_events()) as u64
    }

    fn count_request_events(&self) -> usize {
        self.backlog_count.min(MAX_EVENTS_PER_REQUEST)
    }

    fn get_agent(&self) -> &Agent {
        &self.flood.scenario.agents[self.index / STREAMS_PER_AGENT]
    }

    fn build_post(&self, request_number: usize, position: usize) -> (usize, (Event, Body)) {
        let realms = &self.flood.scenario.realms;
        let realm_index = (self.index
            + request_number * 53
            + position / EVENTS_PER_REALM * STATION_PATTERN.len())
            % realms.len();
        let nonce = (request_number * MAX_EVENTS_PER_REQUEST + position) * STREAMS_PER_AGENT
            + self.index % STREAMS_PER_AGENT;
        (realm_index, realms[realm_index].build_post(&self.get_agent().credential, nonce as u64))
    }

    fn sign_request(&self, request_number: usize) -> (usize, Vec<Signature>) {
        let key = self.get_agent().credential.key();
        let sign_post = |position| {
            let (_, (event, _)) = self.build_post(request_number, position);
            key.sign(&event.compute_id().0)
        };
        let signatures: Vec<_> = (0..self.count_request_events()).map(sign_post).collect();
        self.flood.tally.lock().unanswered_count += signatures.len() as u64;
        (request_number, signatures)
    }

    async fn submit_until_final(&self, mut pending: Vec<Pending>) -> Result<()> {
        let (first_phase, start_time) = (*self.flood.phase.borrow(), Instant::now());
        loop {
            let (realm_indexes, submissions): (Vec<_>, Vec<_>) = pending.drain(..).unzip();
            self.flood.tally.lock().in_flight_count += submissions.len() as u64;
            let result = self.connection.submit_once(&submissions).await;
            self.flood.tally.lock().in_flight_count -= submissions.len() as u64;
            let outcomes = result.unwrap_or_else(|error| {
                vec![Outcome::Unknown(error.to_rejection()); submissions.len()]
            });
            let mut verified_commit = None;
            for (event, outcome) in realm_indexes.into_iter().zip(submissions).zip(outcomes) {
                if let Outcome::Committed(receipt) = &outcome {
                    self.flood
                        .record_receipt(&self.connection, &event, receipt, &mut verified_commit)
                        .await?;
                }
                if !self.record_outcome(&outcome, first_phase)? {
                    ensure!(
                        start_time.elapsed() < ANSWER_TIMEOUT,
                        "an event got no final answer: {outcome:?}"
                    );
                    pending.push(event);
                }
            }
            if pending.is_empty() {
                return Ok(());
            }
            sleep(Duration::from_millis(rand::random_range(RETRY_DELAY_MS))).await;
        }
    }

    /// Returns whether `outcome` is final. `first_phase` is the phase of the event's first attempt.
    fn record_outcome(&self, outcome: &Outcome, first_phase: Phase) -> Result<bool> {
        let (is_revoked, mut tally) = (self.get_agent().is_revoked, self.flood.tally.lock());
        match outcome {
            Outcome::Committed(receipt) => {
                tally.lagging_count += u64::from(first_phase >= Phase::PeerLagging);
                let describe = || {
                    format!(
                        "an event first sent after its revocation is in commit {} of realm {}",
                        receipt.header.number, receipt.header.realm
                    )
                };
                tally.violations.record(
                    ViolationKind::InvalidEventsAccepted,
                    u64::from(is_revoked && first_phase >= Phase::Revoked),
                    describe,
                );
            }
            Outcome::Unknown(rejection) => {
                tally.overloaded_count += u64::from(rejection.code == ErrorCode::Overloaded);
                return Ok(false);
            }
            Outcome::Refused(rejection) | Outcome::Expired(rejection) => {
                let is_expected = is_revoked
                    && rejection.code == ErrorCode::GrantRevoked
                    && *self.flood.phase.borrow() >= Phase::Revoking;
                ensure!(is_expected, "a valid event was not committed: {rejection}");
                tally.refused_count += 1;
            }
        }
        Ok(true)
    }
}

impl Flood {
    /// Counts and verifies a receipt. `verified_commit` is the last commit whose certificate held.
    pub async fn record_receipt(
        &self,
        connection: &Connection,
        (realm_index, submission): &Pending,
        receipt: &Receipt,
        verified_commit: &mut Option<Hash>,
    ) -> Result<()> {
        let (Realm { id, station, .. }, commit_hash) =
            (&self.scenario.realms[*realm_index], receipt.header.compute_hash());
        let is_certified = verified_commit.replace(commit_hash) == Some(commit_hash)
            || connection.verify_certificate(commit_hash, &receipt.certificate).await? == *station;
        let is_valid = is_certified
            && receipt.header.realm == *id
            && receipt.includes_event(&submission.event.compute_id());
        let mut tally = self.tally.lock();
        tally.committed_counts_by_realm[*realm_index] += 1;
        tally.violations.record(ViolationKind::InvalidReceipts, u64::from(!is_valid), || {
            format!("the receipt for {} of realm {id} is invalid", receipt.get_cursor())
        });
        Ok(())
    }
}
