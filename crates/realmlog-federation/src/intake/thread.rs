//! The intake thread: decodes each tick's frames, and verifies and applies them in chunks that fit
//! the CPU's cache. Having its own thread, it never delays Raft or clients.

use std::sync::Arc;

use foldhash::HashMap;
use realmlog_core::SignaturePolicy;
use realmlog_ledger::{ThreadPriority, lower_thread_priority};
use realmlog_store::codec::CodecError;
use realmlog_transport::{Link, Session, SessionId};

use super::Delivery;
use super::queue::{Backlog, PushedData};
use crate::context::Context;
use crate::wire::{
    RunWithBodies, StreamDecoder, decode_compact_run, decode_copied_run, split_copied_run,
};

/// Gives signature batches of about 300, and about 300 KiB of decoded entries.
const ENTRIES_PER_CHUNK: usize = 160;
/// The runs of a peer with a larger backlog are not verified now, but pulled at low priority.
const MAX_VERIFIED_BYTES_PER_PEER: usize = 16 << 20;
/// A run that starts further beyond the head is not worth keeping until the gap is filled.
const MAX_COMMITS_AHEAD: u64 = 8_192;

struct IntakeThread {
    context: Arc<Context>,
    /// `None` after a session's stream has failed to decode.
    decoders: HashMap<Link, (SessionId, Option<StreamDecoder>)>,
    chunk: Vec<Delivery>,
    chunk_entry_count: usize,
}

impl Context {
    pub fn start_intake_thread(self: &Arc<Self>) -> std::io::Result<()> {
        let context = self.clone();
        let mut thread = IntakeThread {
            context: self.clone(),
            decoders: HashMap::default(),
            chunk: Vec::new(),
            chunk_entry_count: 0,
        };
        let run = move || {
            lower_thread_priority(ThreadPriority::Delivery);
            let _runtime = context.runtime.enter();
            context.intake_queue.run_ticks(|copies, pushes| {
                thread.process_copies(copies);
                thread.process_pushes(pushes);
            });
        };
        std::thread::Builder::new().name("intake".to_owned()).spawn(run).map(drop)
    }
}

impl IntakeThread {
    /// Applies evidence, then runs realm by realm, then late bodies.
    fn process_copies(&mut self, backlog: Backlog) {
        let (mut evidence, mut payloads, mut late_bodies) = (Vec::new(), Vec::new(), Vec::new());
        for (session, data) in backlog.frames {
            match data {
                PushedData::Evidence(objects) => evidence.extend(objects),
                PushedData::CopiedRuns(payload) => payloads.push((session, payload)),
                PushedData::Bodies(realm, bodies) => {
                    late_bodies.push((session.link(), realm, bodies))
                }
                PushedData::Runs(_) | PushedData::CompactRuns(_) => {}
            }
        }
        self.context.store_pushed_evidence(&evidence, SignaturePolicy::Trusted);
        let mut runs = Vec::new();
        for (session, payload) in &payloads {
            let mut input = &payload[..];
            runs.extend(
                std::iter::from_fn(|| split_copied_run(&mut input))
                    .map(|(realm_key, run)| (realm_key, run, session)),
            );
        }
        runs.sort_by_key(|(realm_key, ..)| *realm_key);
        for (_, run, session) in runs {
            match decode_copied_run(run) {
                Ok(run) => self.add_run(session.link(), run),
                Err(error) => self.context.close_malformed_session(session, &error),
            }
        }
        self.finish_chunk();
        for (link, realm, bodies) in late_bodies {
            self.context.receive_bodies(link, realm, bodies);
        }
    }

    fn process_pushes(&mut self, backlog: Backlog) {
        self.context.store_pooled_evidence();
        for (session, data) in backlog.frames {
            let is_overloaded =
                backlog.bytes_by_link[&session.link()] > MAX_VERIFIED_BYTES_PER_PEER;
            match data {
                PushedData::Runs(runs) => runs
                    .into_iter()
                    .for_each(|run| self.admit_run(session.link(), run, is_overloaded)),
                PushedData::CompactRuns(payload) => {
                    if let Err(error) = self.admit_compact_runs(&session, &payload, is_overloaded) {
                        self.context.close_malformed_session(&session, &error);
                    }
                }
                PushedData::CopiedRuns(_) | PushedData::Evidence(_) | PushedData::Bodies(..) => {}
            }
        }
        self.finish_chunk();
        self.context.flush_relayed_runs();
        self.context.flush_sibling_outbox();
    }

    fn admit_compact_runs(
        &mut self,
        session: &Session,
        mut input: &[u8],
        is_overloaded: bool,
    ) -> Result<(), CodecError> {
        let decoder = match self.decoders.insert(session.link(), (session.id(), None)) {
            Some((session_id, decoder)) if session_id == session.id() => decoder,
            _ => Some(StreamDecoder::default()),
        };
        let Some(mut decoder) = decoder else { return Ok(()) };
        while !input.is_empty() {
            self.admit_run(
                session.link(),
                decode_compact_run(&mut input, &mut decoder)?,
                is_overloaded,
            );
        }
        self.decoders.insert(session.link(), (session.id(), Some(decoder)));
        Ok(())
    }

    fn admit_run(&mut self, link: Link, run: RunWithBodies, is_overloaded: bool) {
        let (context, delivery) = (&self.context, Delivery::new(link.into(), run));
        let (realm, first_number) = (delivery.get_realm(), delivery.run.certified.run.first_number);
        if is_overloaded || first_number > context.get_next_number(&realm) + MAX_COMMITS_AHEAD {
            context.record_claim(realm, link, delivery.get_last_number());
        } else if context.get_stop_condition(&realm).is_none()
            && !context.has_applied_run(&delivery.run.certified.run)
        {
            self.add_run(link, delivery.run);
        }
    }

    fn add_run(&mut self, link: Link, run: RunWithBodies) {
        self.chunk_entry_count += run.count_entries().max(1);
        match self.chunk.last_mut() {
            Some(last) if is_continued_by_copy(last, link, &run) => {
                last.run.certified.run.commits.extend(run.certified.run.commits);
                last.run.certified.certificate = run.certified.certificate;
                last.run.bodies.extend(run.bodies);
            }
            _ => self.chunk.push(Delivery::new(link.into(), run)),
        }
        if self.chunk_entry_count >= ENTRIES_PER_CHUNK {
            self.finish_chunk();
        }
    }

    fn finish_chunk(&mut self) {
        if std::mem::take(&mut self.chunk_entry_count) > 0 {
            let capacity = self.chunk.len();
            self.context.process_live_batch(std::mem::replace(
                &mut self.chunk,
                Vec::with_capacity(capacity),
            ));
        }
    }
}

/// One sibling's consecutive runs form one hash chain, which the last certificate covers.
fn is_continued_by_copy(last: &Delivery, link: Link, run: &RunWithBodies) -> bool {
    let run = &run.certified.run;
    matches!(link, Link::Sibling(_))
        && (last.origin.link, last.get_realm(), last.get_last_number() + 1)
            == (link, run.realm, run.first_number)
}
