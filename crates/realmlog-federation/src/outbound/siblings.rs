//! Copies verified commits and evidence to the other nodes of the organization, encoded once.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use realmlog_ledger::{AppliedBatch, LedgerBatch, RealmHead};
use realmlog_protocol::{HashedSegment, RevocationSegment, encode};
use realmlog_transport::{Channel, Link, Priority, ProtocolVersion, create_frame_handler};

use crate::context::Context;
use crate::evidence::SharedObject;
use crate::intake::Input;
use crate::wire::{AnnouncedHead, ByteMessage, HeadsKind, Message, MessageBuffer, RefusedHead};

/// An empty frame from a follower that has readers.
const READER_CHANNEL: Channel = Channel::new(34, Priority::High);
/// A frame of this size stays in the CPU's cache until it is encrypted.
const FRAME_TARGET_BYTES: usize = 192 << 10;
const MAX_OBJECTS_PER_MESSAGE: usize = 512;

#[derive(Default)]
struct PendingCopies {
    revocations: Vec<RevocationSegment>,
    evidence: Vec<SharedObject>,
    runs: MessageBuffer,
    heads: Vec<AnnouncedHead>,
}

#[derive(Default)]
pub(crate) struct SiblingOutbox {
    pending: Mutex<PendingCopies>,
    /// Whether the mirror has commits from one sibling that the others have not been told of.
    has_unannounced_commits: AtomicBool,
}

impl Context {
    pub fn register_reader_handler(self: &Arc<Self>) {
        let handler = create_frame_handler(self, |context, session, _| {
            context.send_intake_input(Input::ReaderReport(session.link()));
            session.start_flush();
        });
        self.transport.register_internal(READER_CHANNEL, handler);
    }

    /// Asks the gateway to send its copies without delay for the next seconds.
    pub fn report_reader(&self) {
        if let Some(gateway) = self.transport.gateway().filter(|_| !self.is_gateway()) {
            let _ = self.transport.send(Link::Sibling(gateway), READER_CHANNEL, &[]);
        }
    }

    /// Queues `objects` for the next copy of runs, or the next maintenance interval.
    pub fn copy_evidence_to_siblings(&self, objects: impl Iterator<Item = SharedObject>) {
        if !self.list_sibling_links().is_empty() {
            self.siblings.pending.lock().evidence.extend(objects);
        }
    }

    /// Like [`Self::copy_evidence_to_siblings`] for revocation entries.
    pub fn copy_revocations_to_siblings(&self, segment: HashedSegment) {
        if !self.ledgers.governed.has_revocation_segments() {
            self.copy_evidence_to_siblings(segment.list_objects().map(|(_, it)| Arc::new(it)));
        } else if !self.list_sibling_links().is_empty() {
            self.siblings.pending.lock().revocations.push(segment.into_segment());
        }
    }

    pub fn send_copy_frame_if_full(self: &Arc<Self>, batch: &LedgerBatch<'_>) {
        if batch.get_copy_frame_bytes() >= FRAME_TARGET_BYTES {
            self.flush_sibling_outbox();
        }
    }

    /// Makes the siblings pull the runs of `batch` that are not in the mirror's copy stream.
    pub fn announce_uncopied_runs(&self, batch: &AppliedBatch) {
        // A run without a certificate ends before an invalid commit, and travels in its proof.
        let runs =
            batch.runs.iter().filter(|run| !run.is_in_copy_stream && run.certificate.is_some());
        runs.for_each(|run| self.siblings.pending.lock().heads.push((&run.head).into()));
    }

    /// Tells the siblings of a commit that this node has no room for. Those of an earlier protocol get
    /// only `scanned_head`.
    pub fn announce_refused_head(&self, refused: RefusedHead, scanned_head: Option<&RealmHead>) {
        for link in self.list_sibling_links() {
            let Some(session) = self.transport.get_session(link) else { continue };
            if session.protocol_version() >= ProtocolVersion::V4 {
                self.send_message(link, &Message::RefusedHead(refused));
            } else if let Some(head) = scanned_head {
                let heads = vec![head.into()];
                self.send_message(link, &Message::Heads { kind: HeadsKind::Changed, heads });
            }
        }
    }

    pub fn record_commits_from_sibling(&self) {
        self.siblings.has_unannounced_commits.store(true, Ordering::Release);
    }

    /// A gateway that fails may have copied a commit to only some siblings. If its successor is
    /// among them, no peer sends that commit again, so the successor announces it.
    pub fn announce_commits_from_siblings(&self) {
        if self.is_gateway() && self.siblings.has_unannounced_commits.swap(false, Ordering::AcqRel)
        {
            for link in self.list_sibling_links() {
                self.list_heads_for_sibling(link);
            }
        }
    }

    /// Sends what was applied outside the intake to siblings and relay targets, on the next tick.
    pub fn request_forwarding(&self) {
        self.intake.request_batch();
    }

    pub fn flush_sibling_outbox(self: &Arc<Self>) {
        self.send_copies(&mut self.siblings.pending.lock());
    }

    fn send_copies(self: &Arc<Self>, pending: &mut PendingCopies) {
        for segment in std::mem::take(&mut pending.revocations) {
            self.send_to_siblings(&encode(&Message::Revocations(segment)));
        }
        for chunk in std::mem::take(&mut pending.evidence).chunks(MAX_OBJECTS_PER_MESSAGE) {
            self.send_to_siblings(&encode(&Message::Evidence(chunk.to_vec())));
        }
        self.ledgers.mirror.take_copy_frame(pending.runs.get_output());
        if pending.runs.get_content_length() > 0 {
            self.send_to_siblings(pending.runs.finish_payload(ByteMessage::CopiedRuns));
            pending.runs.clear();
        }
        if !pending.heads.is_empty() {
            let heads = std::mem::take(&mut pending.heads);
            self.send_to_siblings(&encode(&Message::Heads { kind: HeadsKind::Changed, heads }));
        }
    }

    fn send_to_siblings(self: &Arc<Self>, payload: &[u8]) {
        for link in self.list_sibling_links() {
            let delay =
                self.intake.access_machine(|machine, now| machine.get_copy_delay(link, now));
            self.send_to_sibling(link, payload, delay);
        }
    }
}
