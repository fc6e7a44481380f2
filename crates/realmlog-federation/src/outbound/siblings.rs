//! Copies verified commits and evidence to the other nodes of the organization, encoded once.

use std::sync::Arc;

use parking_lot::Mutex;
use realmlog_ledger::AppliedBatch;
use realmlog_protocol::encode;
use realmlog_transport::Link;

use super::fan_out::{count_events, is_too_large_to_push};
use super::streams::MESSAGE_TARGET_BYTES;
use crate::context::Context;
use crate::evidence::SharedObject;
use crate::wire::{AnnouncedHead, HeadsKind, Message, encode_plain_run};

/// A longer run is part of a replay. Siblings pull it, at their own speed and at low priority.
const MAX_COPIED_RUN_EVENTS: usize = 512;
const MAX_OBJECTS_PER_MESSAGE: usize = 512;

#[derive(Default)]
struct PendingCopies {
    evidence: Vec<SharedObject>,
    run_count: u32,
    encoded_runs: Vec<u8>,
    heads: Vec<AnnouncedHead>,
}

impl PendingCopies {
    /// Returns the encoded messages, evidence first.
    fn take_payloads(&mut self) -> Vec<Vec<u8>> {
        let evidence = std::mem::take(&mut self.evidence);
        let chunks = evidence.chunks(MAX_OBJECTS_PER_MESSAGE);
        let mut payloads: Vec<_> =
            chunks.map(|chunk| encode(&Message::Evidence(chunk.to_vec()))).collect();
        if self.run_count > 0 {
            let variant_tag = encode(&Message::Runs(Vec::new()))[0];
            let run_count = std::mem::take(&mut self.run_count).to_le_bytes();
            payloads.push([&[variant_tag][..], &run_count, &self.encoded_runs].concat());
            self.encoded_runs.clear();
            self.encoded_runs.shrink_to(MESSAGE_TARGET_BYTES);
        }
        if !self.heads.is_empty() {
            payloads.push(encode(&Message::Heads {
                kind: HeadsKind::Changed,
                heads: std::mem::take(&mut self.heads),
            }));
        }
        payloads
    }
}

#[derive(Default)]
pub(crate) struct SiblingOutbox(Mutex<PendingCopies>);

impl Context {
    pub fn copy_evidence_to_siblings(&self, objects: impl Iterator<Item = SharedObject>) {
        self.siblings.0.lock().evidence.extend(objects);
        self.transport.request_flush();
    }

    pub fn copy_runs_to_siblings(self: &Arc<Self>, batch: &AppliedBatch) {
        if batch.runs.is_empty() || self.list_sibling_links().is_empty() {
            return;
        }
        let pending = &mut *self.siblings.0.lock();
        for run in batch.runs.iter().filter(|run| !run.commits.is_empty()) {
            // A run without a certificate ends before an invalid commit, and travels in its proof.
            let Some(certificate) = &run.certificate else { continue };
            if count_events(&run.commits) > MAX_COPIED_RUN_EVENTS
                || is_too_large_to_push(&run.commits)
            {
                pending.heads.push((&run.head).into());
                continue;
            }
            encode_plain_run(&run.commits, certificate, &mut pending.encoded_runs);
            pending.run_count += 1;
            if pending.encoded_runs.len() >= MESSAGE_TARGET_BYTES {
                self.send_copies(pending);
            }
        }
    }

    pub fn flush_sibling_outbox(self: &Arc<Self>) {
        self.send_copies(&mut self.siblings.0.lock());
    }

    fn send_copies(self: &Arc<Self>, pending: &mut PendingCopies) {
        let payloads = pending.take_payloads();
        if payloads.is_empty() {
            return;
        }
        let links: Vec<Link> = self.list_sibling_links();
        let streams = &mut self.outbound.state.lock().streams;
        for link in links {
            let Some(stream) = streams.get_mut(&link) else { continue };
            for payload in &payloads {
                stream.send_payload(payload);
                self.detect_overflow(stream);
            }
        }
    }
}
