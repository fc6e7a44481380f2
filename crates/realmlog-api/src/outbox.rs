//! Carries encoded outcomes from the station's threads to the task of one pipelined connection.

use std::collections::VecDeque;
use std::ops::Range;
use std::task::{Context, Waker};

use borsh::BorshSerialize;
use parking_lot::Mutex;
use realmlog_client::pipelining::MAX_IDLE_BUFFER_BYTES;
use realmlog_protocol::{Outcome, Rejection};

use crate::denials::select_denials;

/// A busy connection keeps a buffer of this size after a burst.
const MAX_RETAINED_BYTES: usize = 256 << 10;

/// The outcomes of one request.
pub(crate) struct Answer {
    pub token: usize,
    /// The range of the response's body in [`Answers::bodies`].
    pub body: Range<usize>,
    pub denials: Vec<(usize, Rejection)>,
}

#[derive(Default)]
pub(crate) struct Answers {
    pub queue: VecDeque<Answer>,
    pub bodies: Vec<u8>,
}

/// The connection's limit on unanswered requests bounds it.
#[derive(Default)]
pub(crate) struct Outbox(Mutex<(Answers, Option<Waker>)>);

impl Outbox {
    pub fn push_outcomes(&self, token: usize, outcomes: &[Outcome]) {
        let denials = select_denials(outcomes);
        let mut guard = self.0.lock();
        let (answers, waker) = &mut *guard;
        let start = answers.bodies.len();
        #[expect(clippy::expect_used, reason = "no input makes it fail")]
        outcomes.serialize(&mut answers.bodies).expect("a Vec accepts every write");
        answers.queue.push_back(Answer { token, body: start..answers.bodies.len(), denials });
        let waker = waker.take();
        drop(guard);
        waker.into_iter().for_each(Waker::wake);
    }

    /// Returns the bytes of the answers that were not taken yet. The next push wakes the task.
    pub fn count_queued_bytes(&self, context: &Context<'_>) -> usize {
        let (pushed, waker) = &mut *self.0.lock();
        *waker = Some(context.waker().clone());
        pushed.bodies.len()
    }

    /// Frees the large buffers of a connection that has no unanswered request.
    pub fn shrink_buffers(&self, answers: &mut Answers) {
        for Answers { queue, bodies } in [answers, &mut self.0.lock().0] {
            queue.shrink_to(MAX_IDLE_BUFFER_BYTES / size_of::<Answer>());
            bodies.shrink_to(MAX_IDLE_BUFFER_BYTES);
        }
    }

    /// Replaces the drained `answers` with those pushed since. The next push wakes the task.
    pub fn refill_answers(&self, answers: &mut Answers, context: &Context<'_>) {
        answers.bodies.clear();
        answers.bodies.shrink_to(MAX_RETAINED_BYTES);
        let (pushed, waker) = &mut *self.0.lock();
        std::mem::swap(pushed, answers);
        *waker = Some(context.waker().clone());
    }
}
