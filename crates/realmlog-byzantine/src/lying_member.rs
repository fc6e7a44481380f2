//! A mock member of real realms, which turns the commits that it receives into random lies.
//!
//! It never forwards a run as a relay, and answers every request for a body with a wrong one.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use realmlog_federation::wire::{
    AnnouncedHead, HeadsKind, Message, MisbehaviourProof, RunWithBodies, STREAM_CHANNEL,
    SUCCESSION_SUPPORT_CHANNEL,
};
use realmlog_protocol::{Hash, Identity, OrganizationId, PersonId, decode, encode};
use realmlog_testkit::LocalFederation;
use realmlog_transport::{Frame, Handler, Link, Session};

use crate::MockPeer;
use crate::exchange::find_head;
use crate::runs::attach_bodies;
use crate::station_wire::{CHECKPOINT_CHANNEL, USED_KEYS_CHANNEL};

const MAX_RECENT_RUNS: usize = 12;
const MAX_LIE_INTERVAL_MS: u64 = 100;
const HEADS_KINDS: [HeadsKind; 4] =
    [HeadsKind::Complete, HeadsKind::Changed, HeadsKind::Relayed, HeadsKind::Comparison];

pub struct LyingMember {
    peer: Arc<MockPeer>,
    organizations: Vec<OrganizationId>,
    recent_runs: Mutex<VecDeque<RunWithBodies>>,
}

impl MockPeer {
    /// A station's recovery waits until every organization has reported.
    pub fn report_nothing_to_recoveries(&self) {
        let empty_reports = [
            (CHECKPOINT_CHANNEL, encode(&Vec::<u8>::new())),
            (USED_KEYS_CHANNEL, encode(&Some(Vec::<u8>::new()))),
        ];
        for (channel, report) in empty_reports {
            let send_report = move |_: &Session, frames: Vec<Frame>| {
                let responders = frames.into_iter().filter_map(|frame| frame.responder);
                responders.for_each(|responder| responder.respond(&report));
            };
            self.transport.register(channel, Arc::new(send_report));
        }
    }
}

struct SupportAnnouncer;

impl Handler for SupportAnnouncer {
    fn handle_frames(&self, _: &Session, _: Vec<Frame>) {}

    fn handle_session_up(&self, session: &Session) {
        // The next session repeats it.
        let _ = session.send(SUCCESSION_SUPPORT_CHANNEL, &[]);
    }
}

impl LyingMember {
    /// Connects to every organization of `federation`.
    pub async fn start(federation: &LocalFederation) -> Result<Self> {
        let (key, address) = (federation.derive_consortium_key(), Ipv4Addr::LOCALHOST.into());
        let peer = MockPeer::start(federation, &key, address, rand::random()).await?;
        peer.report_nothing_to_recoveries();
        let organizations =
            Vec::from_iter(federation.list_organizations().iter().map(|member| member.id()));
        try_join_all(organizations.iter().map(|id| peer.connect(*id))).await?;
        Ok(Self { peer, organizations, recent_runs: Mutex::default() })
    }

    /// Announces rules version 2. Until then this member counts as one of release 0.3.0.
    pub fn announce_support(&self) {
        self.peer.transport.register(SUCCESSION_SUPPORT_CHANNEL, Arc::new(SupportAnnouncer));
        for session in self.peer.transport.list_sessions() {
            SupportAnnouncer.handle_session_up(&session);
        }
    }

    /// Returns the person whom a realm adds as a member.
    pub fn get_identity(&self) -> Identity {
        Identity { organization: self.peer.id, person: PersonId(self.peer.id.0) }
    }

    /// Sends lies to random organizations until it is dropped.
    pub async fn send_lies(&self, mut rng: StdRng) -> Infallible {
        loop {
            tokio::time::sleep(Duration::from_millis(rng.random_range(0..MAX_LIE_INTERVAL_MS)))
                .await;
            let target = self.organizations[rng.random_range(0..self.organizations.len())];
            if let Some(run) = self.choose_recent_run(&mut rng)
                && let Some(session) = self.peer.transport.get_session(Link::Organization(target))
            {
                // The target may close the session, which the transport then opens again.
                let _ = session.send(STREAM_CHANNEL, &self.create_lie(target, run, &mut rng));
            }
        }
    }

    /// Answers calls again, and withdraws the runs that it has offered.
    pub fn end_lies(&self) {
        for organization in &self.organizations {
            let mut exchange = self.peer.lock_exchange(*organization);
            exchange.unanswered_calls = None;
            exchange.served_runs.clear();
        }
    }

    fn choose_recent_run(&self, rng: &mut StdRng) -> Option<RunWithBodies> {
        let mut recent_runs = self.recent_runs.lock();
        for organization in &self.organizations {
            for message in self.peer.lock_exchange(*organization).messages.drain(..) {
                if let Message::Runs(runs) = message {
                    recent_runs.extend(runs);
                }
            }
        }
        let excess_count = recent_runs.len().saturating_sub(MAX_RECENT_RUNS);
        recent_runs.drain(..excess_count);
        recent_runs.make_contiguous().choose(rng).cloned()
    }

    /// Returns a frame for `target`. It can also change how that organization's calls are answered.
    fn create_lie(&self, target: OrganizationId, run: RunWithBodies, rng: &mut StdRng) -> Vec<u8> {
        let (realm, genuine) = (run.certified.run.realm, run.certified.clone());
        let altered = decode(&flip_random_bit(encode(&genuine), rng)).unwrap_or(genuine.clone());
        let certified = if rng.random() { altered } else { genuine.clone() };
        let kind = HEADS_KINDS[rng.random_range(0..HEADS_KINDS.len())];
        let mut exchange = self.peer.lock_exchange(target);
        encode(&match rng.random_range(0..10) {
            0 => return flip_random_bit(encode(&Message::Runs(vec![run])), rng),
            1 => Message::Runs(vec![attach_bodies(&certified)]),
            2 => Message::Runs(vec![RunWithBodies { certified, bodies: Vec::new() }]),
            3 | 4 => {
                exchange.served_runs.insert(realm, vec![certified]);
                Message::Heads { kind, heads: find_head(&[genuine]).into_iter().collect() }
            }
            5 | 6 => {
                exchange.unanswered_calls = rng.random_bool(0.5).then(Vec::new);
                let number = genuine.run.first_number + [0, 1, 1_000][rng.random_range(0..3)];
                let state_digest = Some(Hash(rng.random()));
                let head = AnnouncedHead { realm, number, state_digest, event_count: 0 };
                Message::Heads { kind, heads: vec![head] }
            }
            7 => Message::Proof(Arc::new(MisbehaviourProof::InvalidCommit {
                certified,
                evidence: Vec::new(),
            })),
            8 => Message::BypassRelay(realm),
            _ => Message::AssignRelay { realm, targets: self.organizations.clone() },
        })
    }
}

fn flip_random_bit(mut bytes: Vec<u8>, rng: &mut StdRng) -> Vec<u8> {
    let index = rng.random_range(0..bytes.len());
    bytes[index] ^= 1 << rng.random_range(0..8);
    bytes
}
