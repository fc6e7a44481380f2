//! Dead-peer detection. No I/O and no clock: one node-wide timer advances every session.
//!
//! A peer that receives data or a ping sends something back within [`KEEPALIVE_TICKS`]. A session
//! with traffic in both directions therefore costs no extra message, and an idle one costs one
//! exchange per [`PING_TICKS`]. Counting ticks instead of time keeps a node that was itself paused
//! from closing all its sessions when it resumes.

use std::time::Duration;

use realmlog_engine::connection::framing::{Received, Signal};

pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(500);
const KEEPALIVE_TICKS: u32 = 3;
const RESPONSE_TIMEOUT_TICKS: u32 = 12;
const PING_TICKS: u32 = 60;
const IDLE_TIMEOUT_TICKS: u32 = 60;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Action {
    None,
    Send(Signal),
    Close(&'static str),
}

#[derive(Default)]
pub(crate) struct Liveness {
    /// Ticks since the first send that no received byte has followed.
    unanswered_ticks: Option<u32>,
    /// Ticks since the first receipt that no sent byte has followed.
    unacknowledged_ticks: Option<u32>,
    silent_ticks: u32,
    idle_ticks: u32,
}

impl Liveness {
    pub fn record_send(&mut self) {
        self.unanswered_ticks.get_or_insert(0);
        self.unacknowledged_ticks = None;
        self.idle_ticks = 0;
    }

    /// Any written byte is a sign of life, so no keepalive has to follow.
    pub fn record_write(&mut self) {
        self.unacknowledged_ticks = None;
    }

    pub fn record_receipt(&mut self, received: Received) {
        self.unanswered_ticks = None;
        self.silent_ticks = 0;
        if received.has_data || received.has_ping {
            self.unacknowledged_ticks.get_or_insert(0);
        }
        if received.has_data {
            self.idle_ticks = 0;
        }
    }

    pub fn advance_tick(&mut self, closes_when_idle: bool) -> Action {
        self.silent_ticks += 1;
        self.idle_ticks = self.idle_ticks.saturating_add(1);
        self.unanswered_ticks = self.unanswered_ticks.map(|ticks| ticks + 1);
        self.unacknowledged_ticks = self.unacknowledged_ticks.map(|ticks| ticks + 1);
        if self.unanswered_ticks >= Some(RESPONSE_TIMEOUT_TICKS) {
            Action::Close("the peer sent nothing within the response timeout")
        } else if closes_when_idle && self.idle_ticks >= IDLE_TIMEOUT_TICKS {
            Action::Close("idle timeout")
        } else if self.silent_ticks >= PING_TICKS && self.unanswered_ticks.is_none() {
            self.unanswered_ticks = Some(0);
            Action::Send(Signal::Ping)
        } else if self.unacknowledged_ticks >= Some(KEEPALIVE_TICKS) {
            self.unacknowledged_ticks = None;
            Action::Send(Signal::Keepalive)
        } else {
            Action::None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_pair_stays_open_with_few_messages() {
        let mut sides = [Liveness::default(), Liveness::default()];
        let mut message_count = 0;
        for side in (0..2000).map(|step| step % 2) {
            match sides[side].advance_tick(false) {
                Action::Send(signal) => {
                    message_count += 1;
                    let has_ping = signal == Signal::Ping;
                    sides[1 - side].record_receipt(Received { has_data: false, has_ping });
                }
                action => assert_eq!(action, Action::None),
            }
        }
        assert!((1..=40).contains(&message_count), "message_count is {message_count}");
    }

    #[test]
    fn silent_peer_is_detected_without_traffic() {
        let mut liveness = Liveness::default();
        let tick = (1..100).find(|_| matches!(liveness.advance_tick(false), Action::Close(_)));
        assert_eq!(tick, Some(PING_TICKS + RESPONSE_TIMEOUT_TICKS));
    }
}
