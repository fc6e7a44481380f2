//! Pulls many realms at once: from their station's followers, and as fast as this node can.

use std::sync::Arc;
use std::time::{Duration, Instant};

use realmlog_transport::Link;

use super::MIN_BULK_EVENTS;
use crate::context::Context;
use crate::wire::{AnnouncedHead, HeadsKind};

/// An idle node starts this many deferred pulls per interval, or about 1,000 per second.
const PULLS_PER_INTERVAL: usize = 8;
const RELEASE_INTERVAL: Duration = Duration::from_millis(6);
/// Timers are rounded up to 1 ms.
const TIMER_TOLERANCE: Duration = Duration::from_millis(2);
/// A timer that fires late lengthens the next interval by this many times its lateness.
const LATENESS_FACTOR: u32 = 8;
const MAX_PAUSE: Duration = Duration::from_secs(1);

impl Context {
    /// Returns whether the commits behind `heads` are pulled from the followers of `source`. Many small
    /// gaps load its gateway as much as one large gap does.
    pub fn plan_listed_pulls(
        self: &Arc<Self>,
        source: Link,
        kind: HeadsKind,
        heads: &[AnnouncedHead],
    ) -> bool {
        let Link::Organization(station) = source else { return false };
        if !matches!(kind, HeadsKind::Complete | HeadsKind::Changed) {
            return kind == HeadsKind::Offloaded;
        }
        let count_missing_events = |head: &AnnouncedHead| {
            let own =
                self.ledgers.mirror.get_head(&head.realm).filter(|it| it.station == station)?;
            head.event_count.checked_sub(own.event_count)
        };
        let event_count =
            heads.iter().filter_map(count_missing_events).fold(0, u64::saturating_add);
        if event_count <= MIN_BULK_EVENTS {
            return false;
        }
        self.connect_to_followers(station);
        // A busy station is about to commit the events that clients have held during the outage.
        let duration = self.catch_up.0.lock().schedule.claim_offload(&station, Instant::now());
        duration.into_iter().for_each(|duration| self.request_offload(source, duration));
        true
    }

    /// Starts the deferred pulls before their deadlines, the largest first, until none is left. The
    /// rate falls while the runtime's timers are late, since live traffic then waits too.
    pub(super) async fn release_deferred_pulls(self: Arc<Self>) {
        let mut interval = RELEASE_INTERVAL;
        loop {
            let due_time = Instant::now() + interval;
            tokio::time::sleep_until(due_time.into()).await;
            let lateness = due_time.elapsed().saturating_sub(TIMER_TOLERANCE);
            interval = RELEASE_INTERVAL + (lateness * LATENESS_FACTOR).min(MAX_PAUSE);
            let state = &mut *self.catch_up.0.lock();
            for _ in 0..PULLS_PER_INTERVAL {
                let Some((_, realm)) = state.deferred_realms.pop() else {
                    return state.is_releasing = false;
                };
                state.end_deferral(&realm);
            }
        }
    }
}
