//! Monotonic counters of one node.

use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn raise_to(&self, value: u64) {
        self.0.fetch_max(value, Ordering::Relaxed);
    }

    pub fn add(&self, amount: usize) {
        self.0.fetch_add(amount as u64, Ordering::Relaxed);
    }
}

macro_rules! define_counters {
    ($($name:ident: $help:literal,)*) => {
        #[derive(Default)]
        pub(crate) struct Counters {
            $(pub $name: Counter,)*
        }

        /// Totals since this process started.
        #[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(default)]
        pub struct FederationCounters {
            $(#[doc = $help] pub $name: u64,)*
        }

        impl Counters {
            pub fn take_snapshot(&self) -> FederationCounters {
                FederationCounters { $($name: self.$name.0.load(Ordering::Relaxed),)* }
            }
        }
    };
}

define_counters! {
    live_events_sent: "Events sent to other organizations on live streams, as station or relay.",
    live_bytes_sent: "Bytes of the messages that carried those events, bodies included.",
    live_body_bytes_sent: "Bytes of body content in those messages.",
    relayed_events_sent: "Events forwarded as a relay.",
    relay_bypasses: "Requests for direct delivery that this node sent because a relay stalled.",
    stream_overflows: "Times that a live stream fell back to heads because its queue was full.",
    stream_offloads: "Times that a live stream fell back to heads whose commits the followers serve.",
    heads_sent: "Realm heads announced to other organizations.",
    events_verified: "Events whose signatures this node verified.",
    events_applied: "Events applied to the mirror ledger.",
    runs_discarded: "Runs that failed a check without convicting their station.",
    messages_malformed: "Messages that could not be decoded.",
    history_pages_fetched: "History pages received.",
    history_pages_served: "History pages sent.",
    history_bytes_served: "Bytes of history pages sent.",
    history_requests_refused: "History requests refused because enough callers or bytes were being served.",
    bodies_discarded: "Bodies that did not match their event's digest.",
    bodies_fetched: "Bodies stored after their commit was applied.",
    evidence_objects_received: "Evidence objects received from any node, duplicates included.",
    dropped_blocks_fetched: "Blocks of dropped history that were fetched and verified for a read.",
    dropped_reads_failed: "Reads of dropped history that no source could answer.",
    evidence_objects_new: "Received evidence objects that this node did not have.",
    evidence_objects_pushed: "Evidence objects pushed to other organizations.",
    evidence_objects_requested: "Evidence ids in fetch requests, retries included.",
    evidence_quota_refusals: "Fetches of evidence that ended because their sender had no allowance left.",
    evidence_objects_served: "Evidence objects sent in fetch responses.",
    evidence_objects_built: "Evidence objects read and encoded for fetch responses.",
    evidence_max_builds_per_object: "The most times that one recent evidence object was read for peers.",
    evidence_max_requests_per_object: "The most fetch requests that named one recent evidence object.",
    evidence_bytes_served: "Bytes of evidence fetch responses.",
    proofs_stored: "Proofs of station misbehaviour that this node verified and stored.",
}
