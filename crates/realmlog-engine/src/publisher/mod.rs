//! Decides what a gateway sends to each other organization, and when: the runs of its own station,
//! those that it relays, heads and cursors. See `journal/publisher.md`.

mod comparison;
mod evidence_offers;
mod ledgers;
mod offloads;
mod outages;
mod pending_runs;
mod publication;
mod relay_duties;
mod relay_plan;
mod relaying;
mod runs;
mod streams;
mod subscription;
#[cfg(test)]
mod tests;
mod wide_realms;

use std::sync::Arc;
use std::time::{Duration, Instant};

pub use evidence_offers::{
    EvidenceOffers, EvidencePushes, EvidenceUse, MAX_PUSHED_REVOCATIONS, RevocationPush, Urgency,
};
pub use ledgers::{Audience, LedgerRole, Ledgers};
use realmlog_core::{AppliedCommit, ChangeCursor, RealmHead};
use realmlog_protocol::{Body, CommitCertificate, Cursor, OrganizationId, RealmId};
pub use runs::{RunSelection, count_events};
pub use wide_realms::{MIN_STANDBY_RUN_EVENTS, ProbeOutcome, RelayThresholds};

use self::offloads::Offloads;
use self::pending_runs::PendingRuns;
use self::relay_duties::{IntakePosition, RelayDuties};
use self::streams::Streams;
use self::wide_realms::WideRealms;
use crate::heads::{AnnouncedHead, HeadsKind};

/// Consecutive commits of one realm, the last of which is `head`.
#[derive(Clone, Copy)]
pub struct CommitRun<'a> {
    pub head: &'a RealmHead,
    pub commits: &'a [Arc<AppliedCommit>],
}

#[derive(Clone, Copy)]
pub enum Input<'a> {
    /// The gateway's station has applied `run`, which then waits for [`Input::Publish`].
    RunGoverned {
        run: CommitRun<'a>,
        has_membership_change: bool,
    },
    /// Every governed run up to this cursor has been an input.
    CursorAdvanced(ChangeCursor),
    /// A follower has applied `run`. It keeps relay plans ready, and sends nothing.
    RunReplicated(CommitRun<'a>),
    /// Publishes the runs that cannot wait for the next tick. An idle node has no `tick_interval`.
    Publish {
        tick_interval: Option<Duration>,
    },
    /// The mirror has applied `run`, which is buffered for this node's relay targets.
    RunMirrored {
        run: CommitRun<'a>,
        certificate: &'a CommitCertificate,
    },
    /// Sends the buffered runs.
    Flush,
    SessionOpened(OrganizationId),
    /// `push_count` is the number of frames that the intake has received from all peers.
    SessionClosed {
        peer: OrganizationId,
        push_count: u64,
    },
    /// `peer` asks for the heads that changed since `cursor`.
    Subscribed {
        peer: OrganizationId,
        cursor: ChangeCursor,
    },
    /// The peer's send queue is full. Its stream is dropped until [`Input::QueueDrained`].
    QueueOverflowed(OrganizationId),
    QueueDrained(OrganizationId),
    /// For `duration`, the peer gets the station's heads once per `interval` instead of runs, and
    /// pulls from the followers.
    Offload {
        peer: OrganizationId,
        duration: Duration,
        interval: Duration,
    },
    /// Sends cursors, and the next round of heads for comparison.
    Maintenance,
    RelayAssigned {
        station: OrganizationId,
        realm: RealmId,
        targets: &'a [OrganizationId],
        push_count: u64,
    },
    /// The intake has processed this many frames from peers.
    PushesProcessed(u64),
    /// `target` reports that its relay has stalled.
    RelayReported {
        realm: RealmId,
        target: OrganizationId,
    },
    ProbeEnded {
        realm: RealmId,
        member: OrganizationId,
        outcome: ProbeOutcome,
    },
    /// The time of [`Publisher::poll_timeout`] has come.
    Timeout,
}

/// The actions for one peer must be executed in order.
#[derive(Debug)]
pub enum Action {
    Send(OrganizationId, StreamMessage),
    /// No `targets` end the assignment.
    AssignRelay {
        relay: OrganizationId,
        realm: RealmId,
        targets: Vec<OrganizationId>,
    },
    /// Sends a call behind the queued runs. A relay answers once it has applied `commit_number`.
    Probe {
        member: OrganizationId,
        realm: RealmId,
        commit_number: Option<u64>,
    },
    /// Keeps a link to an organization that may be in no audience.
    MaintainLink(OrganizationId),
    /// Whether other members wait for this node to forward the runs of `station`.
    SetRelayedStation {
        station: OrganizationId,
        is_relayed: bool,
    },
    /// Asks for [`Input::PushesProcessed`] even if no further frame arrives.
    RequestIntakeBatch,
}

/// One frame of a live stream.
#[derive(Debug)]
pub enum StreamMessage {
    Runs(Vec<RunSelection>),
    Bodies {
        realm: RealmId,
        bodies: Vec<(Cursor, Body)>,
    },
    Heads {
        kind: HeadsKind,
        heads: Vec<AnnouncedHead>,
    },
    /// Only a cursor that ends a listing of heads is awaited by its receiver.
    Cursor {
        cursor: ChangeCursor,
        ends_listing: bool,
    },
}

pub struct Publisher {
    pending_runs: PendingRuns,
    /// Every governed change up to this cursor has been published.
    published_cursor: ChangeCursor,
    streams: Streams,
    offloads: Offloads,
    wide_realms: WideRealms,
    duties: RelayDuties,
    comparison_round: u64,
}

impl Publisher {
    pub fn new(relay_thresholds: RelayThresholds) -> Self {
        Self {
            pending_runs: PendingRuns::default(),
            published_cursor: ChangeCursor::default(),
            streams: Streams::default(),
            offloads: Offloads::default(),
            wide_realms: WideRealms::new(relay_thresholds),
            duties: RelayDuties::default(),
            comparison_round: 0,
        }
    }

    pub fn handle_input(&mut self, input: Input<'_>, ledgers: &impl Ledgers, now: Instant) {
        let Self { streams, offloads, wide_realms, duties, .. } = self;
        match input {
            Input::RunGoverned { run, has_membership_change } => {
                self.add_governed_run(run, has_membership_change, ledgers, now)
            }
            Input::CursorAdvanced(cursor) => self.pending_runs.cursor = cursor,
            Input::RunReplicated(run) => wide_realms.track_standby_run(run, streams, ledgers, now),
            Input::Publish { tick_interval } => self.publish_due_runs(tick_interval, ledgers, now),
            Input::RunMirrored { run, certificate } => self.relay_run(run, certificate, ledgers),
            Input::Flush => streams.flush_runs(),
            Input::SessionOpened(peer) => {
                streams.open_stream(peer, self.comparison_round);
                wide_realms.handle_connection(peer, streams, now);
            }
            Input::SessionClosed { peer, push_count } => {
                streams.close_stream(&peer);
                offloads.remove_peer(&peer);
                wide_realms.handle_disconnection(peer, streams, now);
                if duties.has_station(&peer) {
                    duties.withdraw_station(&peer, IntakePosition { push_count, time: now });
                    streams.push_action(Action::RequestIntakeBatch);
                }
            }
            Input::Subscribed { peer, cursor } => self.answer_subscription(peer, cursor, ledgers),
            Input::QueueOverflowed(peer) => streams.suspend_stream(peer),
            Input::QueueDrained(peer) => self.resume_stream(peer, ledgers),
            Input::Offload { peer, duration, interval } => {
                offloads.start_offload(peer, duration, interval, now)
            }
            Input::Maintenance => {
                self.send_comparison_round(ledgers);
                self.wide_realms.announce_relayed_heads(&mut self.streams, ledgers);
                self.offloads.announce_all_heads(&mut self.streams, ledgers);
                self.streams.send_cursors(self.published_cursor);
            }
            Input::RelayAssigned { station, realm, targets, push_count } => {
                let received = IntakePosition { push_count, time: now };
                duties.assign_targets(station, realm, targets.to_vec(), received);
                streams.push_action(Action::SetRelayedStation { station, is_relayed: true });
                streams.push_action(Action::RequestIntakeBatch);
            }
            Input::PushesProcessed(push_count) => {
                self.complete_withdrawals(IntakePosition { push_count, time: now }, ledgers)
            }
            Input::RelayReported { realm, target } => {
                wide_realms.handle_report(&realm, target, streams, now)
            }
            Input::ProbeEnded { realm, member, outcome } => {
                wide_realms.end_probe(&realm, member, outcome, streams, now)
            }
            Input::Timeout => {
                wide_realms.handle_timeout(streams, ledgers, now);
                offloads.handle_timeout(streams, ledgers, now);
            }
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.streams.pop_action()
    }

    /// Pending runs need no timeout, because every tick ends with [`Input::Publish`].
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.wide_realms.get_timeout().into_iter().chain(self.offloads.get_timeout()).min()
    }

    /// Returns the events times receivers that [`Input::Publish`] would send `now`.
    pub fn count_due_deliveries(&self, tick_interval: Option<Duration>, now: Instant) -> usize {
        self.pending_runs.count_due_deliveries(tick_interval, now)
    }

    /// Returns false while [`Input::RunMirrored`], `Flush` and `PushesProcessed` have no effect.
    pub fn is_relaying(&self) -> bool {
        !self.duties.is_empty() || self.has_buffered_runs()
    }

    /// Returns whether [`Input::Flush`] has runs to send.
    pub fn has_buffered_runs(&self) -> bool {
        self.streams.has_buffered_runs()
    }

    /// Returns whether this node's station sends `realm` through relays.
    pub fn has_relay_tree(&self, realm: &RealmId) -> bool {
        self.wide_realms.find_plan(realm).is_some()
    }

    pub fn is_relay(&self, station: &OrganizationId, realm: &RealmId) -> bool {
        self.duties.list_targets(station, realm).is_some()
    }

    /// Returns whether `peer` receives `realm` from this node as part of a relay tree. `station` is
    /// the realm's station if this node mirrors it.
    pub fn is_next_hop(
        &self,
        station: Option<&OrganizationId>,
        realm: &RealmId,
        peer: &OrganizationId,
    ) -> bool {
        let targets = station.and_then(|station| self.duties.list_targets(station, realm));
        targets.into_iter().flatten().any(|target| target == peer)
            || self.wide_realms.find_plan(realm).is_some_and(|plan| plan.find_relay(peer).is_none())
    }
}
