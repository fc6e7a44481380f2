//! The part of the machine that waits for the pushes behind announced heads.

use std::time::{Duration, Instant};

use realmlog_transport::Link;

use super::machine::{Action, Observation};
use crate::wire::AnnouncedHead;

/// How long commits may take to arrive by their usual route after another route announced them.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
/// Commits that keep arriving by push are not pulled as well until they are this late. A second
/// copy would add load to a node or relay that is already short of CPU time.
const MAX_PUSH_DELAY: Duration = Duration::from_secs(8);
/// Pushes have stopped if none is applied for this long.
const PUSH_PROGRESS_INTERVAL: Duration = Duration::from_millis(750);
/// How long a relay that must fetch much evidence may send nothing. A pull would need the same
/// evidence, and every target would take it from the station.
const MAX_EXPECTED_DELAY: Duration = Duration::from_secs(3);
/// A further head of one source replaces its newest.
const MAX_HEADS_PER_SOURCE: usize = 4;

#[derive(Debug)]
struct Announcement {
    source: Link,
    head: AnnouncedHead,
    /// Whether the relay has yet to be judged by this head.
    awaits_relay: bool,
    received_at: Instant,
    check_at: Instant,
    /// The mirror's next commit at the last check.
    checked_number: Option<u64>,
}

#[derive(Debug, Default)]
pub(super) struct Announcements(Vec<Announcement>);

impl Announcements {
    /// Returns when the head is first checked.
    pub fn add_head(
        &mut self,
        source: Link,
        head: AnnouncedHead,
        awaits_relay: bool,
        now: Instant,
    ) -> Instant {
        let mut own_heads = self.0.iter().enumerate().filter(|(_, other)| other.source == source);
        if let Some((index, _)) = own_heads.nth(MAX_HEADS_PER_SOURCE - 1) {
            self.0.remove(index);
        }
        let check_at = now + (GRACE_PERIOD - PUSH_PROGRESS_INTERVAL);
        self.0.push(Announcement {
            source,
            head,
            awaits_relay,
            received_at: now,
            check_at,
            checked_number: None,
        });
        check_at
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_source(&self, source: Link) -> bool {
        self.list_sources().any(|other| other == source)
    }

    pub fn list_sources(&self) -> impl Iterator<Item = Link> {
        self.0.iter().map(|announcement| announcement.source)
    }

    pub fn get_next_check_time(&self) -> Option<Instant> {
        self.0.iter().map(|announcement| announcement.check_at).min()
    }

    /// Checks the heads that are due. Removes those that are reached, and returns those that must be pulled.
    /// A realm that `is_pulling` waits as if it advanced, since a new claim would cancel that pull.
    pub fn take_overdue_heads(
        &mut self,
        observation: &Observation,
        is_pulling: bool,
        now: Instant,
        actions: &mut Vec<Action>,
    ) -> Vec<(Link, AnnouncedHead)> {
        let mut overdue_heads = Vec::new();
        self.0.retain_mut(|announcement| {
            let Announcement { source, head, received_at, check_at, .. } = *announcement;
            if now < check_at {
                return true;
            }
            let is_reached = observation.next_number > head.number;
            // The relay has also failed if the head was pulled because of another announcement.
            let is_late = match is_reached {
                true => observation.pulled_number >= Some(head.number),
                false => observation.evidence_timeout.is_none(),
            };
            if (is_reached || announcement.checked_number.is_some())
                && std::mem::take(&mut announcement.awaits_relay)
                && is_late
                && !observation.is_relay_delay_expected
                && observation.accepts_source(source)
            {
                actions.push(Action::BypassRelay(source));
            }
            if is_reached {
                actions.push(Action::CompareHead(source, head));
                return false;
            }
            let previous_number = announcement.checked_number.replace(observation.next_number);
            let is_delay_expected =
                observation.is_relay_delay_expected && now < received_at + MAX_EXPECTED_DELAY;
            // The first check does not judge the relay, so even a late one needs a second check.
            let is_expired = now > received_at + MAX_PUSH_DELAY && !announcement.awaits_relay;
            if (previous_number == Some(observation.next_number)
                && !is_delay_expected
                && !is_pulling)
                || is_expired
            {
                overdue_heads.push((source, head));
                return false;
            }
            announcement.check_at = now + PUSH_PROGRESS_INTERVAL;
            true
        });
        overdue_heads
    }
}
