//! What a replica knows about its siblings from their messages: liveness, clocks, free disk space
//! and staleness counters.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::message::Header;
use crate::records::{Membership, RaftId};

/// A sibling that was silent for this long counts as unreachable, and its clock is ignored.
pub(crate) const CONTACT_TIMEOUT: Duration = Duration::from_millis(1750);
/// The time that a replica with a full disk gets to release history.
pub(crate) const RELEASE_TIMEOUT: Duration = Duration::from_secs(8);
/// Bounds the table so that the hard state fits in one sector.
const MAX_PEERS: usize = 16;

#[derive(Default)]
struct Peer {
    raft_id: RaftId,
    counter: u64,
    received_at: Option<Instant>,
    /// The end of its skipped counters, which identifies its process, and when that was first heard.
    start: Option<(u64, Instant)>,
    clock_ms: u64,
    is_disk_full: bool,
    /// Whether it has reported a full file system since it last had free disk space.
    is_file_system_full: bool,
    /// When it last reported free disk space.
    writable_at: Option<Instant>,
}

impl Peer {
    /// Returns the age of the last message, if it is within [`CONTACT_TIMEOUT`].
    fn get_contact_age(&self) -> Option<Duration> {
        self.received_at.map(|time| time.elapsed()).filter(|age| *age < CONTACT_TIMEOUT)
    }
}

#[derive(Default)]
pub(crate) struct PeerTable(Mutex<Vec<Peer>>);

impl PeerTable {
    pub fn new(counters: &[(RaftId, u64)]) -> Self {
        let peers =
            counters.iter().map(|&(raft_id, counter)| Peer { raft_id, counter, ..Peer::default() });
        Self(Mutex::new(peers.take(MAX_PEERS).collect()))
    }

    /// Returns false if the message shows that its sender has lost a state that this replica saw.
    pub fn record_message(&self, header: &Header) -> bool {
        let (mut peers, now) = (self.0.lock(), Instant::now());
        let update = Peer {
            raft_id: header.sender,
            counter: header.sender_counter,
            received_at: Some(now),
            start: Some((header.skipped_counters.end, now)),
            clock_ms: header.clock_ms,
            is_disk_full: header.is_disk_full,
            is_file_system_full: false,
            writable_at: (!header.is_disk_full).then_some(now),
        };
        if let Some(peer) = peers.iter_mut().find(|peer| peer.raft_id == header.sender) {
            // A skipped counter proves that the sender is stale. It is kept for the sender to see.
            if header.skipped_counters.contains(&peer.counter) {
                return false;
            }
            let writable_at = update.writable_at.or(peer.writable_at);
            let is_file_system_full = peer.is_file_system_full && update.is_disk_full;
            let counter = peer.counter.max(update.counter);
            let start = peer.start.filter(|(end, _)| *end == header.skipped_counters.end);
            let start = start.or(update.start);
            *peer = Peer { counter, start, is_file_system_full, writable_at, ..update };
        } else if peers.len() < MAX_PEERS {
            peers.push(update);
        } else if let Some(oldest) = peers.iter_mut().min_by_key(|peer| peer.received_at) {
            *oldest = update;
        }
        true
    }

    pub fn record_full_file_system(&self, raft_id: RaftId) {
        if let Some(peer) = self.0.lock().iter_mut().find(|peer| peer.raft_id == raft_id) {
            peer.is_file_system_full = peer.is_disk_full;
        }
    }

    pub fn is_file_system_full(&self, raft_id: RaftId) -> bool {
        self.read_peer(raft_id, |peer| Some(peer.is_file_system_full)) == Some(true)
    }

    fn read_peer<T>(&self, raft_id: RaftId, read: impl FnOnce(&Peer) -> Option<T>) -> Option<T> {
        self.0.lock().iter().find(|peer| peer.raft_id == raft_id).and_then(read)
    }

    pub fn get_counter(&self, raft_id: RaftId) -> u64 {
        self.read_peer(raft_id, |peer| Some(peer.counter)).unwrap_or(0)
    }

    pub fn list_counters(&self) -> Vec<(RaftId, u64)> {
        self.0.lock().iter().map(|peer| (peer.raft_id, peer.counter)).collect()
    }

    /// Returns whether the sibling has sent a message since this replica started.
    pub fn is_contacted(&self, raft_id: RaftId) -> bool {
        self.read_peer(raft_id, |peer| peer.received_at).is_some()
    }

    pub fn has_sent_since(&self, raft_id: RaftId, time: Instant) -> bool {
        self.read_peer(raft_id, |peer| peer.received_at) >= Some(time)
    }

    /// Returns whether a voter has been silent since this replica or another voter started. Only that
    /// voter may know that the other's disk has been rolled back.
    pub fn has_unheard_voter(&self, membership: &Membership, own_id: RaftId) -> bool {
        let list_siblings = || membership.voter_sets.iter().flatten().filter(|id| **id != own_id);
        let starts = list_siblings().filter_map(|id| self.read_peer(*id, |peer| peer.start));
        let last_start = starts.map(|(_, time)| time).max();
        list_siblings().any(|id| {
            self.read_peer(*id, |peer| peer.received_at).is_none_or(|time| Some(time) < last_start)
        })
    }

    /// Counts the siblings that have sent a message since this replica started.
    pub fn count_contacted(&self) -> usize {
        self.0.lock().iter().filter(|peer| peer.received_at.is_some()).count()
    }

    pub fn is_reachable(&self, raft_id: RaftId) -> bool {
        self.read_peer(raft_id, Peer::get_contact_age).is_some()
    }

    /// Returns whether the sibling is reachable and has free disk space.
    pub fn is_writable(&self, raft_id: RaftId) -> bool {
        self.read_peer(raft_id, |peer| peer.get_contact_age().filter(|_| !peer.is_disk_full))
            .is_some()
    }

    /// Like [`Self::is_writable`], but also for a sibling that may still be releasing history.
    pub fn was_writable_recently(&self, raft_id: RaftId) -> bool {
        let read_time = |peer: &Peer| peer.get_contact_age().and(peer.writable_at);
        self.read_peer(raft_id, read_time).is_some_and(|time| time.elapsed() < RELEASE_TIMEOUT)
    }

    /// Returns the highest time that a quorum's clocks have reached, or zero without a quorum.
    /// A sibling's clock is its last reading plus the monotonic time since that arrived.
    pub fn compute_agreed_time(
        &self,
        membership: &Membership,
        own_id: RaftId,
        own_time_ms: u64,
    ) -> u64 {
        let clocks = self.list_clocks(own_id, own_time_ms);
        let quorum_times = list_quorum_times(&clocks, membership, u64::ge);
        quorum_times.max().unwrap_or(0)
    }

    /// Returns the lowest time that a quorum's clocks have not passed. Unlike the agreed time, it is
    /// not too low if one clock of a bare quorum is slow.
    pub fn compute_time_limit(
        &self,
        membership: &Membership,
        own_id: RaftId,
        own_time_ms: u64,
    ) -> Option<u64> {
        list_quorum_times(&self.list_clocks(own_id, own_time_ms), membership, u64::le).min()
    }

    fn list_clocks(&self, own_id: RaftId, own_time_ms: u64) -> Vec<(RaftId, u64)> {
        let mut clocks = vec![(own_id, own_time_ms)];
        clocks.extend(self.0.lock().iter().filter_map(|peer| {
            Some((
                peer.raft_id,
                peer.clock_ms.saturating_add(peer.get_contact_age()?.as_millis() as u64),
            ))
        }));
        clocks
    }
}

/// Lists each time in `clocks` for which `compare(clock, time)` holds on a quorum.
fn list_quorum_times(
    clocks: &[(RaftId, u64)],
    membership: &Membership,
    compare: fn(&u64, &u64) -> bool,
) -> impl Iterator<Item = u64> {
    clocks.iter().map(|(_, clock_ms)| *clock_ms).filter(move |time_ms| {
        membership.has_quorum(|voter| {
            clocks.iter().any(|(id, clock_ms)| *id == voter && compare(clock_ms, time_ms))
        })
    })
}
