//! Where the outcomes of a request go.

use std::sync::Arc;

use realmlog_engine::sequencer::Outcomes;
use realmlog_protocol::{Outcome, encode_with_capacity};
use realmlog_transport::Responder;
use tokio::sync::oneshot;

/// The encoded size of a typical receipt, rounded up.
const ENCODED_OUTCOME_BYTES: usize = 704;

/// Returns the Borsh encoding of `outcomes`.
pub fn encode_outcomes(outcomes: &[Outcome]) -> Vec<u8> {
    encode_with_capacity(&outcomes, outcomes.len() * ENCODED_OUTCOME_BYTES)
}

/// Receives the outcomes of a request, with the token under which it was submitted.
pub(crate) type OutcomeHandler = dyn Fn(usize, &[Outcome]) + Send + Sync;

pub(crate) enum Reply {
    Task(oneshot::Sender<Vec<Outcome>>),
    Handler(Arc<OutcomeHandler>, usize),
    Remote(Responder),
}

impl Reply {
    pub(super) fn send_outcomes(self, outcomes: Outcomes) {
        match self {
            Self::Task(sender) => drop(sender.send(outcomes.into_vec())),
            Self::Handler(handler, token) => handler(token, &outcomes),
            Self::Remote(responder) => responder.respond(&encode_outcomes(&outcomes)),
        }
    }
}
