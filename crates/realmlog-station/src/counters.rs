//! Monotonic counters for metrics and benchmarks.

use std::mem::discriminant;
use std::sync::atomic::{AtomicU64, Ordering};

use realmlog_engine::sequencer::SequencerCounters;
use realmlog_protocol::Outcome;
use serde::{Deserialize, Serialize};

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, count: usize) {
        if count > 0 {
            self.0.fetch_add(count as u64, Ordering::Relaxed);
        }
    }
}

macro_rules! define_counters {
    ($(#[doc = $help:literal] $name:ident,)*) => {
        /// What one node has done since it started.
        #[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub struct StationCounters {
            $(#[doc = $help] pub $name: u64,)*
        }

        #[derive(Default)]
        pub(crate) struct Counters {
            $(pub $name: Counter,)*
        }

        impl Counters {
            pub fn take_snapshot(&self) -> StationCounters {
                StationCounters { $($name: self.$name.0.load(Ordering::Relaxed),)* }
            }
        }
    };
}

define_counters! {
    /// Submissions that this node answered `committed`.
    submissions_committed,
    /// Submissions that this node answered `refused`.
    submissions_refused,
    /// Submissions that this node answered `expired`.
    submissions_expired,
    /// Submissions that this node answered `unknown`.
    submissions_unknown,
    /// Events from clients, siblings and peers that the queue accepted.
    events_queued,
    /// Events that were answered `overloaded` because the queue was full.
    events_shed,
    /// Submitted events with signatures to verify that reached a cycle, each counted once.
    signed_events_queued,
    /// Events whose signatures were checked. It exceeds `signed_events_queued` only by repetition.
    signed_events_verified,
    /// Events that were verified apart from others because their sender sent bad signatures.
    events_isolated,
    /// Events that yielded to others because their person exceeded `person_events_per_second`.
    events_throttled,
    /// Events that waited for the link to other organizations, because their person caused much of its load.
    events_paced,
    /// Admissions made.
    events_admitted,
    /// Events sent to another organization.
    events_forwarded,
    /// Events queued again because their station was unreachable or had changed.
    events_retried,
    /// Receipts returned for an earlier copy of an event.
    originals_found,
    /// Those of `originals_found` that were still in memory.
    receipts_reused,
    /// Events that this replica applied in its own realms.
    events_committed,
    /// Commits that this replica built in its own realms.
    commits_built,
    /// Transferred realms whose copy this replica deleted.
    realms_released,
    /// Syncs that made the positions of reads durable.
    read_gate_syncs,
    /// Answers whose positions the leader made durable, because this node's disk is slow.
    read_gate_delegations,
    /// Cycles run: each has at most one read barrier and one proposal of events.
    cycles,
    /// Cycles that proposed before their admissions, because the barrier is slow.
    overlapped_cycles,
    /// Signatures made with the station key.
    signatures_made,
    /// Revocation and key notices sent to other organizations.
    notices_sent,
    /// Revocation and key notices accepted from other organizations.
    notices_received,
}

impl Counters {
    pub fn add_sequencer_counters(&self, increase: SequencerCounters) {
        self.events_queued.add(increase.events_queued);
        self.events_shed.add(increase.events_shed);
        self.signed_events_queued.add(increase.signed_events_queued);
        self.events_isolated.add(increase.events_isolated);
        self.events_throttled.add(increase.events_throttled);
        self.events_paced.add(increase.events_paced);
        self.events_retried.add(increase.events_retried);
        self.cycles.add(increase.cycles);
        self.overlapped_cycles.add(increase.overlapped_cycles);
    }

    /// Counts the answers to one client request.
    pub fn record_outcomes(&self, outcomes: &[Outcome]) {
        for run in outcomes.chunk_by(|left, right| discriminant(left) == discriminant(right)) {
            let counter = match run[0] {
                Outcome::Committed(_) => &self.submissions_committed,
                Outcome::Refused(_) => &self.submissions_refused,
                Outcome::Expired(_) => &self.submissions_expired,
                Outcome::Unknown(_) => &self.submissions_unknown,
            };
            counter.add(run.len());
        }
    }
}
