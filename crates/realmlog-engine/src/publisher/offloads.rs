//! The peers that pull the station's commits from its followers, and the heads that they have yet to get.
//!
//! Heads are collected for an interval, so that one page carries several commits of a realm.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use realmlog_core::RealmHead;
use realmlog_protocol::{OrganizationId, RealmId};

use super::Ledgers;
use super::streams::Streams;
use crate::heads::HeadsKind;

struct Offload {
    heads: HashMap<RealmId, RealmHead>,
    interval: Duration,
    next_announcement_time: Instant,
    end_time: Instant,
}

impl Offload {
    fn announce_heads(
        &mut self,
        peer: OrganizationId,
        streams: &mut Streams,
        ledgers: &impl Ledgers,
    ) {
        let announcements = self.heads.drain().map(|(_, head)| (peer, head));
        streams.announce_heads(HeadsKind::Offloaded, announcements, ledgers);
    }
}

#[derive(Default)]
pub(super) struct Offloads {
    by_peer: HashMap<OrganizationId, Offload>,
    /// No announcement is due before this.
    timeout: Option<Instant>,
}

impl Offloads {
    /// Extends an offload of `peer` that is running, and keeps its interval.
    pub fn start_offload(
        &mut self,
        peer: OrganizationId,
        duration: Duration,
        interval: Duration,
        now: Instant,
    ) {
        let (next_announcement_time, end_time) = (now + interval, now + duration);
        let heads = HashMap::default();
        let offload = Offload { heads, interval, next_announcement_time, end_time };
        let offload = self.by_peer.entry(peer).or_insert(offload);
        offload.end_time = offload.end_time.max(end_time);
        self.timeout = self.timeout.into_iter().chain([offload.next_announcement_time]).min();
    }

    /// The next subscription of `peer` lists the heads that it has not got.
    pub fn remove_peer(&mut self, peer: &OrganizationId) {
        self.by_peer.remove(peer);
    }

    /// Returns false if `peer` must be pushed the commits through `head`.
    pub fn try_hold_head(&mut self, peer: &OrganizationId, head: &RealmHead) -> bool {
        self.by_peer.get_mut(peer).map(|offload| offload.heads.insert(head.realm, *head)).is_some()
    }

    pub fn get_timeout(&self) -> Option<Instant> {
        self.timeout
    }

    pub fn handle_timeout(&mut self, streams: &mut Streams, ledgers: &impl Ledgers, now: Instant) {
        self.by_peer.retain(|peer, offload| {
            if now < offload.next_announcement_time {
                return true;
            }
            offload.announce_heads(*peer, streams, ledgers);
            offload.next_announcement_time = now + offload.interval;
            now < offload.end_time
        });
        self.timeout = self.by_peer.values().map(|offload| offload.next_announcement_time).min();
    }

    /// Call it before sending cursors, which cover only what has been sent or announced.
    pub fn announce_all_heads(&mut self, streams: &mut Streams, ledgers: &impl Ledgers) {
        for (peer, offload) in &mut self.by_peer {
            offload.announce_heads(*peer, streams, ledgers);
        }
    }
}
