//! The batch task: takes the machine's batches on the tick, and decodes their frames.

use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use realmlog_engine::mirror_intake;
use realmlog_ledger::ThreadPriority;
use realmlog_store::codec::{CodecError, ItemBudget};
use realmlog_transport::{Link, Session, SessionId, TickHold};

use super::copies::CopyDecoders;
use super::driver::{Action, NodeTypes};
use super::{Delivery, Input, PushedData};
use crate::context::Context;
use crate::wire::{RunWithBodies, StreamDecoder, create_frame_budget, decode_compact_run};
use crate::workers::WorkerPool;

type Batch = mirror_intake::Batch<NodeTypes>;
type Chunk = mirror_intake::Chunk<NodeTypes>;

struct BatchDecoder {
    context: Arc<Context>,
    /// `None` after a session's stream has failed to decode.
    decoders: HashMap<Link, (SessionId, Option<Box<StreamDecoder>>)>,
    copy_decoders: CopyDecoders,
    chunk: Chunk,
}

impl Context {
    pub async fn run_intake(self: Arc<Self>) {
        let thread = WorkerPool::new(1, ThreadPriority::Delivery);
        let mut decoder = Box::new(BatchDecoder {
            context: self.clone(),
            decoders: HashMap::default(),
            copy_decoders: CopyDecoders::default(),
            chunk: Chunk::default(),
        });
        loop {
            let (mut batch, hold) = self.wait_for_batch().await;
            let is_large = batch.is_large();
            let _hold = (!is_large).then_some(hold);
            let process = move || {
                decoder.process_batch(&mut batch);
                (decoder, batch)
            };
            (decoder, batch) = thread.run_job(is_large, process).await;
            self.send_intake_input(Input::BatchProcessed(batch));
            self.intake.batch_processed.notify_waiters();
        }
    }

    async fn wait_for_batch(&self) -> (Box<Batch>, TickHold) {
        let (intake, ticker) = (&self.intake, self.transport.ticker());
        loop {
            let advanced = intake.timeout_advanced.notified();
            match intake.access_machine(|machine, now| machine.poll_timeout(now)) {
                None => advanced.await,
                Some(time) if time <= Instant::now() => break,
                Some(time) => _ = tokio::time::timeout_at(time.into(), advanced).await,
            }
        }
        let mut hold = ticker.join_tick().await;
        loop {
            // The tick's cycle sends its read barrier first, and this work fills its wait.
            tokio::task::yield_now().await;
            let tick = Input::Tick { is_paced: ticker.is_paced() };
            let action = intake.access_machine(|machine, now| {
                machine.handle_input(tick, self, now);
                machine.poll_action()
            });
            if let Some(Action::ProcessBatch(batch)) = action {
                return (batch, hold);
            }
            drop(hold);
            hold = ticker.join_next_tick().await;
        }
    }
}

impl BatchDecoder {
    fn process_batch(&mut self, batch: &mut Batch) {
        let context = self.context.clone();
        let _runtime = context.runtime.enter();
        let copies = batch.copies.frames.drain(..).map(|(_, frame)| frame);
        context.process_copies(&mut self.copy_decoders, copies);
        context.store_pooled_evidence();
        let mut frames = std::mem::take(&mut batch.pushes.frames);
        for (index, (link, (session, data))) in frames.drain(..).enumerate() {
            if index > 0 && index == batch.relayed_frame_count {
                self.finish_chunk();
                context.flush_relayed_runs();
            }
            let item_count = self.decode_frame(&session, data, batch.pushes.is_overloaded(link));
            batch.pushes.charge_items(link, item_count);
        }
        batch.pushes.frames = frames;
        self.finish_chunk();
        context.flush_relayed_runs();
        context.flush_sibling_outbox();
        context.complete_relay_withdrawals(batch.counts.pushes);
    }

    /// Returns the number of runs, commits and entries in `data`.
    fn decode_frame(&mut self, session: &Session, data: PushedData, is_overloaded: bool) -> usize {
        let mut budget = create_frame_budget();
        match data {
            PushedData::Runs(runs) => {
                for run in runs {
                    // Decoding has checked the same budget.
                    let _ = budget.charge_run(&run.certified.run);
                    self.add_run(session.link(), run, is_overloaded);
                }
            }
            PushedData::CompactRuns(payload) => {
                if let Err(error) =
                    self.decode_compact_runs(session, &payload, &mut budget, is_overloaded)
                {
                    self.context.close_malformed_session(session, &error);
                }
            }
            PushedData::Heads(kind, heads) => {
                self.context.receive_heads(session.link(), kind, heads)
            }
            PushedData::CopiedRuns(_)
            | PushedData::Evidence(_)
            | PushedData::Revocations(_)
            | PushedData::Bodies(..) => {}
        }
        budget.get_used_count()
    }

    fn decode_compact_runs(
        &mut self,
        session: &Session,
        mut input: &[u8],
        budget: &mut ItemBudget,
        is_overloaded: bool,
    ) -> Result<(), CodecError> {
        let link = session.link();
        let decoder = match self.decoders.insert(link, (session.id(), None)) {
            Some((session_id, decoder)) if session_id == session.id() => decoder,
            _ => Some(Box::default()),
        };
        let Some(mut decoder) = decoder else { return Ok(()) };
        while !input.is_empty() {
            self.add_run(
                link,
                decode_compact_run(&mut input, &mut *decoder, budget)?,
                is_overloaded,
            );
        }
        self.decoders.insert(link, (session.id(), Some(decoder)));
        Ok(())
    }

    fn add_run(&mut self, link: Link, run: RunWithBodies, is_overloaded: bool) {
        let (context, delivery) = (&self.context, Delivery::new(link.into(), run));
        let (realm, run) = (delivery.get_realm(), &delivery.run.certified.run);
        if is_overloaded {
            self.chunk.drop_run(delivery);
        } else if context.get_stop_condition(&realm).is_some() {
            // The run's claim makes the node read its redactions, and tell its siblings.
            let head = context.ledgers.mirror.get_head(&realm);
            if head.is_some_and(|head| context.is_paused_for_quota(&head)) {
                self.chunk.drop_run(delivery);
            }
        } else if !context.has_applied_run(run)
            || context.is_uncertified_head(&realm, delivery.get_last_number())
        {
            let entry_count = delivery.run.count_entries().max(run.commits.len());
            self.chunk.add_run(delivery, entry_count);
        }
        if self.chunk.is_full() {
            self.finish_chunk();
        }
    }

    fn finish_chunk(&mut self) {
        if let Some(chunk) = self.chunk.take_runs() {
            self.context.send_intake_input(Input::Decoded(chunk));
        }
    }
}
