//! Applies what siblings have copied to this node. Whatever cannot be appended as it is, because of
//! a gap, missing evidence or a differing hash, is treated as an announced head and pulled.

use std::sync::Arc;

use foldhash::HashMap;
use realmlog_ledger::{CopiedRun, CopyDecoder, CopyFrame, StateUse};
use realmlog_protocol::CommitHeader;
use realmlog_transport::{Link, Session};

use super::{Input, PushedData, VerifiedDelivery};
use crate::context::Context;
use crate::wire::{AnnouncedHead, HeadsKind};

/// The state of each sibling's copy stream.
pub(super) type CopyDecoders = HashMap<Link, CopyDecoder>;

/// A run of at most this many entries is always copied.
const MAX_SHORT_RUN_ENTRIES: usize = 512;
/// Siblings pull a longer backlog, at their own speed and at low priority.
const MAX_COPIED_BACKLOG_ENTRIES: u64 = 1 << 16;

impl Context {
    /// Returns whether `delivery` is a long run with a long backlog after it. A burst and the backlog
    /// of a failover are not, and copying them costs a third of what the siblings' pulls would.
    pub(super) fn is_replay(&self, delivery: &VerifiedDelivery) -> bool {
        let entry_count = delivery.bodies.len();
        entry_count > MAX_SHORT_RUN_ENTRIES && {
            let claimed_number = self.catch_up.get_highest_claim(&delivery.get_realm());
            let commit_count = claimed_number.saturating_sub(delivery.get_last_number());
            let entries_per_commit = entry_count.div_ceil(delivery.run.commits.len()) as u64;
            commit_count.saturating_mul(entries_per_commit) > MAX_COPIED_BACKLOG_ENTRIES
        }
    }

    /// Applies evidence, then runs, then late bodies.
    pub(super) fn process_copies(
        self: &Arc<Self>,
        decoders: &mut CopyDecoders,
        frames: impl Iterator<Item = (Session, PushedData)>,
    ) {
        let (mut evidence, mut payloads, mut late_bodies) = (Vec::new(), Vec::new(), Vec::new());
        for (session, data) in frames {
            match data {
                PushedData::Evidence(objects) => evidence.extend(objects),
                PushedData::Revocations(segment) => self.store_pushed_segment(segment, None),
                PushedData::CopiedRuns(payload) => payloads.push((session, payload)),
                PushedData::Bodies(realm, bodies) => {
                    late_bodies.push((session.link(), realm, bodies))
                }
                PushedData::Runs(_) | PushedData::CompactRuns(_) | PushedData::Heads(..) => {}
            }
        }
        self.store_copied_evidence(evidence);
        for (session, payload) in payloads {
            let link = session.link();
            match CopyFrame::parse(&payload) {
                Ok(frame) => {
                    // A large frame that must wait for room is pulled instead.
                    let room = self.try_reserve_history_room(payload.len() as u64);
                    let decoder = decoders.entry(link).or_default();
                    self.apply_copy_frame(link, decoder, &frame, room.is_some())
                }
                Err(error) => self.close_malformed_session(&session, &error),
            }
        }
        for (link, realm, bodies) in late_bodies {
            self.receive_bodies(link, realm, bodies);
        }
    }

    fn apply_copy_frame(
        self: &Arc<Self>,
        link: Link,
        decoder: &mut CopyDecoder,
        frame: &CopyFrame,
        has_room: bool,
    ) {
        let (realms, busy_realms) =
            self.intake.access_machine(|machine, _| machine.acquire_writers(frame.list_realms()));
        let is_accepted = |run: &CopiedRun| {
            let realm = run.get_last_header().realm;
            has_room
                && !busy_realms.contains(&realm)
                && !self.ledgers.mirror.needs_state_preparation(&realm, StateUse::Growth)
                && self.is_accepting_commits(&realm, link.into())
                && run.genesis_station.is_none_or(|station| {
                    self.get_next_number(&realm) > 0 || self.admit_new_realm(realm, &station)
                })
        };
        let mirror = &self.ledgers.mirror;
        let has_evidence = |id: &_| {
            let is_stored = self.is_in_mirror(id, mirror.get_evidence_epoch());
            if let Some(station) = self.evidence_cache.find_station(id) {
                self.observe_key_epoch(&station);
            }
            is_stored
        };
        let mut batch = mirror.begin_batch();
        let unapplied = batch.apply_copies(decoder, frame, is_accepted, has_evidence);
        self.finish_mirror_batch(batch, false);
        self.send_intake_input(Input::Applied { realms, early_runs: Vec::new() });
        let to_head = |CommitHeader { realm, number, state_digest, .. }| AnnouncedHead {
            realm,
            number,
            state_digest: Some(state_digest),
            event_count: 0,
        };
        self.receive_heads(link, HeadsKind::Changed, unapplied.into_iter().map(to_head).collect());
    }
}
