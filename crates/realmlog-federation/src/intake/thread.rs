//! The intake task: decodes each tick's frames, and verifies and applies them in chunks that fit the
//! CPU's cache. A large batch gets a thread of its own, so that it delays neither Raft nor clients.

use std::sync::Arc;

use foldhash::HashMap;
use realmlog_ledger::ThreadPriority;
use realmlog_store::codec::{CodecError, ItemBudget};
use realmlog_transport::{Link, Session, SessionId};

use super::Delivery;
use super::copies::CopyDecoders;
use super::queue::{Backlog, IntakeBatch, PushedData};
use crate::context::Context;
use crate::wire::{RunWithBodies, StreamDecoder, create_frame_budget, decode_compact_run};
use crate::workers::WorkerPool;

/// Gives signature batches of about 600, and about 400 KiB of decoded entries.
const ENTRIES_PER_CHUNK: usize = 448;
/// The runs of a peer with a larger backlog are not verified now, but pulled at low priority.
const MAX_VERIFIED_BYTES_PER_PEER: usize = 16 << 20;
/// Nor are those beyond this many runs, commits and entries of one peer in one tick.
const MAX_VERIFIED_ITEMS_PER_PEER: usize = 1 << 17;

/// More frames than this can take over 2 ms. Fewer cost less than waking another thread twice.
const MAX_INLINE_BYTES: usize = 64 << 10;

struct Intake {
    context: Arc<Context>,
    /// `None` after a session's stream has failed to decode.
    decoders: HashMap<Link, (SessionId, Option<StreamDecoder>)>,
    copy_decoders: CopyDecoders,
    chunk: Vec<Delivery>,
    chunk_entry_count: usize,
}

impl Context {
    pub async fn run_intake(self: Arc<Self>) {
        let thread = WorkerPool::new(1, ThreadPriority::Delivery);
        let mut intake = Intake {
            context: self.clone(),
            decoders: HashMap::default(),
            copy_decoders: CopyDecoders::default(),
            chunk: Vec::new(),
            chunk_entry_count: 0,
        };
        loop {
            self.intake_queue.wait_until_due().await;
            let hold = self.transport.ticker().join_tick().await;
            // The tick's cycle sends its read barrier first, and this work fills its wait.
            tokio::task::yield_now().await;
            let IntakeBatch { copies, pushes, counts } = self.intake_queue.take_batch();
            if !copies.frames.is_empty() && self.intake_queue.has_reader() {
                self.report_reader();
            }
            let is_large = copies.byte_count + pushes.byte_count > MAX_INLINE_BYTES;
            let _hold = (!is_large).then_some(hold);
            let runtime = self.runtime.clone();
            let process = move || {
                let _runtime = runtime.enter();
                intake.context.process_copies(&mut intake.copy_decoders, copies);
                intake.process_pushes(pushes);
                intake.context.complete_relay_withdrawals(counts.pushes);
                intake
            };
            intake = thread.run_job(is_large, process).await;
            self.intake_queue.record_processed(counts);
        }
    }
}

impl Intake {
    fn process_pushes(&mut self, backlog: Backlog) {
        self.context.store_pooled_evidence();
        let mut item_counts = HashMap::<Link, usize>::default();
        for (index, (session, data)) in backlog.frames.into_iter().enumerate() {
            if index > 0 && index == backlog.relayed_frame_count {
                self.finish_chunk();
                self.context.flush_relayed_runs();
            }
            let (item_count, mut budget) =
                (item_counts.entry(session.link()).or_default(), create_frame_budget());
            let is_overloaded = backlog.bytes_by_link[&session.link()]
                > MAX_VERIFIED_BYTES_PER_PEER
                || *item_count > MAX_VERIFIED_ITEMS_PER_PEER;
            match data {
                PushedData::Runs(runs) => {
                    for run in runs {
                        // Decoding has checked the same budget.
                        let _ = budget.charge_run(&run.certified.run);
                        self.admit_run(session.link(), run, is_overloaded);
                    }
                }
                PushedData::CompactRuns(payload) => {
                    if let Err(error) =
                        self.admit_compact_runs(&session, &payload, &mut budget, is_overloaded)
                    {
                        self.context.close_malformed_session(&session, &error);
                    }
                }
                PushedData::Heads(kind, heads) => {
                    self.context.receive_heads(session.link(), kind, heads)
                }
                PushedData::CopiedRuns(_) | PushedData::Evidence(_) | PushedData::Bodies(..) => {}
            }
            *item_count += budget.get_used_count();
        }
        self.finish_chunk();
        self.context.flush_relayed_runs();
        self.context.flush_sibling_outbox();
    }

    fn admit_compact_runs(
        &mut self,
        session: &Session,
        mut input: &[u8],
        budget: &mut ItemBudget,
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
                decode_compact_run(&mut input, &mut decoder, budget)?,
                is_overloaded,
            );
        }
        self.decoders.insert(session.link(), (session.id(), Some(decoder)));
        Ok(())
    }

    fn admit_run(&mut self, link: Link, run: RunWithBodies, is_overloaded: bool) {
        let (context, delivery) = (&self.context, Delivery::new(link.into(), run));
        let (realm, first_number) = (delivery.get_realm(), delivery.run.certified.run.first_number);
        if is_overloaded || !context.can_keep_run(&realm, first_number) {
            // The pull must find the realm's earlier runs buffered, or it would fetch them again.
            if self.chunk.iter().any(|earlier| earlier.get_realm() == realm) {
                self.finish_chunk();
            }
            self.context.record_claim(realm, link, delivery.get_last_number());
        } else if context.get_stop_condition(&realm).is_none()
            && (!context.has_applied_run(&delivery.run.certified.run)
                || context.is_uncertified_head(&realm, delivery.get_last_number()))
        {
            self.add_delivery(delivery);
        }
    }

    fn add_delivery(&mut self, delivery: Delivery) {
        let commit_count = delivery.run.certified.run.commits.len();
        self.chunk_entry_count += delivery.run.count_entries().max(commit_count).max(1);
        self.chunk.push(delivery);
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
