//! Traffic counters.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

use crate::link::Link;
use crate::session::SegmentContent;

/// Totals since the transport was created. Bytes are TLS ciphertext after the handshake.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TransportCounters {
    pub sibling_sent_bytes: u64,
    pub sibling_received_bytes: u64,
    pub organization_sent_bytes: u64,
    pub organization_received_bytes: u64,
    pub bulk_sent_bytes: u64,
    pub bulk_received_bytes: u64,
    /// Bytes to other organizations, on organization and bulk links.
    pub egress_bytes: u64,
    pub socket_writes: u64,
    pub socket_reads: u64,
    /// Writes to organization links that hold only a keepalive or a ping.
    pub organization_keepalive_writes: u64,
    /// Those that hold only frames which have waited in vain for another one.
    pub organization_lazy_writes: u64,
    /// All other writes to organization links.
    pub organization_prompt_writes: u64,
    pub flush_ticks: u64,
    pub opened_sessions: u64,
    pub refused_handshakes: u64,
}

#[derive(Default)]
pub(crate) struct AtomicCounters {
    sent_bytes: [AtomicU64; 3],
    received_bytes: [AtomicU64; 3],
    egress_bytes: AtomicU64,
    socket_writes: AtomicU64,
    socket_reads: AtomicU64,
    /// The index is a [`SegmentContent`].
    organization_writes: [AtomicU64; 3],
    pub opened_sessions: AtomicU64,
    pub refused_handshakes: AtomicU64,
}

impl AtomicCounters {
    pub fn record_write(&self, link: Link, is_own_organization: bool, byte_count: usize) {
        self.sent_bytes[get_class_index(link)].fetch_add(byte_count as u64, Relaxed);
        if !is_own_organization {
            self.egress_bytes.fetch_add(byte_count as u64, Relaxed);
        }
        self.socket_writes.fetch_add(1, Relaxed);
    }

    pub fn record_organization_segment(&self, content: SegmentContent) {
        self.organization_writes[content as usize].fetch_add(1, Relaxed);
    }

    pub fn record_read(&self, link: Link, byte_count: usize) {
        self.received_bytes[get_class_index(link)].fetch_add(byte_count as u64, Relaxed);
        self.socket_reads.fetch_add(1, Relaxed);
    }

    pub fn take_snapshot(&self, flush_ticks: u64) -> TransportCounters {
        let [sibling_sent_bytes, organization_sent_bytes, bulk_sent_bytes] =
            self.sent_bytes.each_ref().map(|counter| counter.load(Relaxed));
        let [sibling_received_bytes, organization_received_bytes, bulk_received_bytes] =
            self.received_bytes.each_ref().map(|counter| counter.load(Relaxed));
        let [organization_keepalive_writes, organization_lazy_writes, organization_prompt_writes] =
            self.organization_writes.each_ref().map(|counter| counter.load(Relaxed));
        TransportCounters {
            sibling_sent_bytes,
            sibling_received_bytes,
            organization_sent_bytes,
            organization_received_bytes,
            bulk_sent_bytes,
            bulk_received_bytes,
            egress_bytes: self.egress_bytes.load(Relaxed),
            socket_writes: self.socket_writes.load(Relaxed),
            socket_reads: self.socket_reads.load(Relaxed),
            organization_keepalive_writes,
            organization_lazy_writes,
            organization_prompt_writes,
            flush_ticks,
            opened_sessions: self.opened_sessions.load(Relaxed),
            refused_handshakes: self.refused_handshakes.load(Relaxed),
        }
    }
}

fn get_class_index(link: Link) -> usize {
    match link {
        Link::Sibling(_) => 0,
        Link::Organization(_) => 1,
        Link::Bulk(_) => 2,
    }
}
