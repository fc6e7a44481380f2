//! The members that have just returned from an outage.
//!
//! A realm often becomes busy enough for relays only with the backlog that follows an outage, so
//! its plan has not seen which members were away.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use realmlog_protocol::OrganizationId;

use super::relay_plan::MIN_OUTAGE_DURATION;

/// How long a member that has returned is expected to pull what it has missed.
const BACKLOG_DURATION: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Outages {
    start_times: HashMap<OrganizationId, Instant>,
    end_times: HashMap<OrganizationId, Instant>,
}

impl Outages {
    pub fn record_disconnection(&mut self, member: OrganizationId, now: Instant) {
        self.start_times.insert(member, now);
    }

    pub fn record_connection(&mut self, member: OrganizationId, now: Instant) {
        if self.start_times.remove(&member).is_some_and(|time| now >= time + MIN_OUTAGE_DURATION) {
            self.end_times.insert(member, now);
        }
    }

    pub fn has_backlog(&self, member: &OrganizationId, now: Instant) -> bool {
        self.end_times.get(member).is_some_and(|time| now < *time + BACKLOG_DURATION)
    }
}
