//! Carries requests and commands from any thread to the sequencer's task.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Waker;

use parking_lot::Mutex;
use realmlog_engine::sequencer::NewRequest;

use super::{Input, Reply};
use crate::counters::Counters;
use crate::replication::DeferredCommand;

/// Bounds the content that arrives while the task does not run. Urgent requests may use twice as much.
const MAX_UNREAD_BYTES: usize = 64 << 20;

pub(crate) struct Inbox {
    state: Mutex<State>,
    /// The size of the requests that the sequencer has accepted and not yet answered.
    pub(super) unanswered_bytes: AtomicUsize,
    counters: Arc<Counters>,
}

#[derive(Default)]
struct State {
    inputs: Vec<Input>,
    byte_count: usize,
    waker: Option<Waker>,
    is_closed: bool,
}

impl Inbox {
    pub fn new(counters: Arc<Counters>) -> Self {
        Self { state: Mutex::default(), unanswered_bytes: AtomicUsize::new(0), counters }
    }

    pub fn push_request(&self, request: NewRequest, reply: Reply) {
        let max_bytes = MAX_UNREAD_BYTES * if request.is_urgent() { 2 } else { 1 };
        let mut state = self.state.lock();
        if state.is_closed {
            drop(state);
            reply.send_outcomes(request.build_shutdown_outcomes());
        } else if state.byte_count > max_bytes {
            drop(state);
            self.counters.events_shed.add(request.get_event_count());
            reply.send_outcomes(request.build_overload_outcomes());
        } else {
            state.byte_count += request.get_byte_count();
            state.push_input(Input::Request(request, reply));
        }
    }

    /// Drops `command` if the node has stopped. Its caller holds a share of a bounded budget.
    pub fn push_command(&self, command: DeferredCommand) {
        let mut state = self.state.lock();
        if !state.is_closed {
            state.push_input(Input::Command(command));
        }
    }

    pub fn get_unanswered_bytes(&self) -> usize {
        self.unanswered_bytes.load(Ordering::Relaxed)
    }

    /// Exchanges the empty `inputs` for those that have arrived. The next one wakes `waker`.
    pub(super) fn swap_inputs(&self, inputs: &mut Vec<Input>, waker: &Waker) {
        let mut state = self.state.lock();
        std::mem::swap(&mut state.inputs, inputs);
        state.byte_count = 0;
        state.waker.get_or_insert_with(|| waker.clone());
    }

    /// Answers every unread and future request `unknown`.
    pub(super) fn close(&self) {
        let closed = State { is_closed: true, ..State::default() };
        let State { inputs, .. } = std::mem::replace(&mut *self.state.lock(), closed);
        for input in inputs {
            if let Input::Request(request, reply) = input {
                self.push_request(request, reply);
            }
        }
    }
}

impl State {
    fn push_input(&mut self, input: Input) {
        self.inputs.push(input);
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}
