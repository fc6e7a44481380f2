//! Delivers a mock's messages in order and at least once, across sessions.
//!
//! A session can end at any time, such as when both ends dial at once, and its frames in flight are
//! lost. A real peer then repeats its heads, proofs and `Resume`s. A mock repeats only the messages
//! that the node has not confirmed, so a node that drops a received message still fails its case.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use realmlog_federation::wire::{
    Message, REQUEST_CHANNEL, Request, RunWithBodies, STREAM_CHANNEL, StreamEncoder,
    encode_compact_run,
};
use realmlog_protocol::encode;
use realmlog_transport::{Session, TransportError};

use crate::TIMEOUT;

pub enum OutgoingMessage {
    Encoded(Vec<u8>),
    /// Is encoded with the dictionary of each session that carries it.
    CompactRun(Box<RunWithBodies>),
}

#[derive(Default)]
struct OutboxState {
    /// The latest session, on which every unconfirmed message has been sent.
    stream: Option<(Session, StreamEncoder)>,
    unconfirmed: BTreeMap<u64, OutgoingMessage>,
    next_sequence: u64,
}

/// The messages of one mock to one organization.
#[derive(Clone, Default)]
pub struct Outbox(Arc<Mutex<OutboxState>>);

impl Outbox {
    /// Sends `message` without waiting for its confirmation.
    pub fn send_message(
        &self,
        session: &Session,
        message: OutgoingMessage,
    ) -> Result<(), TransportError> {
        self.attach_session(session)?;
        let state = &mut *self.0.lock();
        let sequence = state.next_sequence;
        state.unconfirmed.insert(sequence, message);
        state.next_sequence += 1;
        self.transmit_from(state, sequence)
    }

    /// Repeats the unconfirmed messages if `session` is new.
    pub fn attach_session(&self, session: &Session) -> Result<(), TransportError> {
        let state = &mut *self.0.lock();
        let is_known = state.stream.as_ref().is_some_and(|(known, _)| known.id() == session.id());
        if is_known || session.is_closed() {
            return Ok(());
        }
        state.stream = Some((session.clone(), StreamEncoder::default()));
        if state.unconfirmed.is_empty() {
            return Ok(());
        }
        let (message_count, node) = (state.unconfirmed.len(), session.peer());
        eprintln!("a mock repeats {message_count} unconfirmed messages to node {node}");
        self.transmit_from(state, 0)
    }

    fn transmit_from(&self, state: &mut OutboxState, sequence: u64) -> Result<(), TransportError> {
        let Some((session, encoder)) = &mut state.stream else { return Ok(()) };
        for (_, message) in state.unconfirmed.range(sequence..) {
            let result = match message {
                OutgoingMessage::Encoded(payload) => session.send(STREAM_CHANNEL, payload),
                OutgoingMessage::CompactRun(run) => {
                    let mut bytes = Vec::new();
                    encode_compact_run(run, encoder, &mut bytes);
                    session.send(STREAM_CHANNEL, &encode(&Message::CompactRuns(bytes)))
                }
            };
            if session.is_closed() {
                return Ok(());
            }
            result?;
        }
        // A session is ordered, so the answer to a call confirms every frame before it.
        let call = session.call(REQUEST_CHANNEL, &encode(&Request::Evidence(Vec::new())), TIMEOUT);
        let (outbox, end_sequence) = (self.clone(), state.next_sequence);
        tokio::spawn(async move {
            if call.await.is_ok() {
                outbox.0.lock().unconfirmed.retain(|sequence, _| *sequence >= end_sequence);
            }
        });
        Ok(())
    }
}
