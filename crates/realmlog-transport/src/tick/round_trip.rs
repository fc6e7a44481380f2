//! Measures the round trip to a busy peer without the time that a frame waits for either end's tick.
//!
//! The first of two probes makes both ends read that session at once, and the second is timed.

use std::time::Duration;

use tokio::time::Instant;

use super::Ticker;
use crate::error::TransportError;
use crate::handler::Frame;
use crate::session::Session;
use realmlog_engine::connection::framing::{Channel, Priority};

/// A request with an empty response. A request of one byte announces another one.
pub(crate) const PROBE_CHANNEL: Channel = Channel::new(22, Priority::High);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) fn answer_probes(session: &Session, frames: Vec<Frame>) {
    for Frame { payload, responder } in frames {
        session.set_reading_promptly(!payload.is_empty());
        responder.into_iter().for_each(|responder| responder.respond(&[]));
    }
    session.start_flush();
}

/// Probes one of `sessions`, which have output in this tick.
pub(super) fn probe_if_due(ticker: &Ticker, sessions: &[Session]) {
    if sessions.is_empty() || !ticker.0.policy.lock().claim_probe(Instant::now()) {
        return;
    }
    let (ticker, session) =
        (ticker.clone(), sessions[rand::random_range(0..sessions.len())].clone());
    tokio::spawn(async move {
        if let Ok(round_trip) = measure_round_trip(&session).await {
            ticker.0.policy.lock().record_round_trip(round_trip);
        }
        session.set_reading_promptly(false);
    });
}

async fn measure_round_trip(session: &Session) -> Result<Duration, TransportError> {
    let send_probe = |payload| {
        session.set_reading_promptly(true);
        let response = session.call(PROBE_CHANNEL, payload, PROBE_TIMEOUT);
        session.start_flush();
        response
    };
    send_probe(&[1]).await?;
    let sent_at = Instant::now();
    send_probe(&[]).await.map(|_| sent_at.elapsed())
}
