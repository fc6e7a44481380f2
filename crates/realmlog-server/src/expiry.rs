//! Finds what expires soon unless it is renewed: the clients' TLS certificate, and grants.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use realmlog_core::ControlState;
use realmlog_protocol::{AgentId, Grant, GrantId, GrantKind, Hash, PersonId, Timestamp};
use serde::Serialize;

use crate::client_tls::read_certificate_expiry;
use crate::node::Node;

pub(crate) const DAY_SECONDS: u64 = 24 * 3600;
/// Must equal the threshold of the alert `RealmlogCertificateExpiring`.
pub(crate) const WARNING_SECONDS: u64 = 14 * DAY_SECONDS;
/// An agent's grant lasts hours, and is renewed at half of its lifetime.
const AGENT_WARNING_SECONDS: u64 = 600;
/// Reported for a longer validity, and for the built-in authority's certificates.
const MAX_REMAINING_SECONDS: u64 = 365 * DAY_SECONDS;
/// Counting reads every grant under the state machine's lock, so scrapes share a result this long.
const MAX_COUNT_AGE: Duration = Duration::from_secs(60);

/// The last grant of a holder, which expires within the warning period of its kind.
pub(crate) struct ExpiringGrant {
    pub id: GrantId,
    pub kind: GrantKind,
    pub remaining_seconds: u64,
}

#[derive(Clone, Copy, Serialize)]
pub(crate) struct ExpiryCounts {
    expiring_administrators: usize,
    expiring_people: usize,
    expiring_agents: usize,
}

#[derive(Default)]
pub(crate) struct ExpiryCountCache(Mutex<Option<(Instant, ExpiryCounts)>>);

/// What a grant shares with its renewals.
#[derive(PartialEq, Eq, Hash)]
enum Holder {
    Administrator { name_hash: Hash },
    Person(PersonId),
    Agent(AgentId),
}

impl Holder {
    fn from_grant(grant: &Grant) -> Self {
        match grant.kind {
            GrantKind::Administrator => Self::Administrator { name_hash: grant.name_hash },
            GrantKind::Person => Self::Person(grant.person),
            GrantKind::Agent => Self::Agent(grant.agent),
        }
    }
}

impl Node {
    /// Returns how long the clients' certificate stays valid. Fails if `[tls]` cannot be loaded.
    pub fn read_certificate_remaining_seconds(&self) -> Result<u64> {
        let Some(files) = &self.config.tls else { return Ok(MAX_REMAINING_SECONDS) };
        let now_seconds = self.clock.get_time_ms() / 1000;
        Ok(read_certificate_expiry(files)?.saturating_sub(now_seconds).min(MAX_REMAINING_SECONDS))
    }

    /// Returns the expiring grants, earliest first, and updates their cached counts.
    pub fn list_expiring_grants(&self) -> Vec<ExpiringGrant> {
        let now_ms = self.clock.get_time_ms();
        let mut grants =
            self.station.read_control_state(|control| find_expiring_grants(control, now_ms));
        grants.sort_by_key(|grant| grant.remaining_seconds);
        *self.expiry_counts.0.lock() = Some((Instant::now(), count_by_kind(&grants)));
        grants
    }

    pub fn count_expiring_grants(&self) -> ExpiryCounts {
        let cached = *self.expiry_counts.0.lock();
        match cached {
            Some((counted_at, counts)) if counted_at.elapsed() < MAX_COUNT_AGE => counts,
            _ => count_by_kind(&self.list_expiring_grants()),
        }
    }
}

fn count_by_kind(grants: &[ExpiringGrant]) -> ExpiryCounts {
    let count_kind = |kind| grants.iter().filter(|grant| grant.kind == kind).count();
    ExpiryCounts {
        expiring_administrators: count_kind(GrantKind::Administrator),
        expiring_people: count_kind(GrantKind::Person),
        expiring_agents: count_kind(GrantKind::Agent),
    }
}

fn find_expiring_grants(control: &ControlState, now_ms: Timestamp) -> Vec<ExpiringGrant> {
    let list_grants = || {
        control.list_grants().filter(|(_, live)| !live.is_expired_at(now_ms)).map(|(id, live)| {
            let remaining_seconds = live
                .effective_expires_at
                .map_or(u64::MAX, |expires_at| (expires_at - now_ms) / 1000);
            let grant = ExpiringGrant { id: *id, kind: live.grant.kind, remaining_seconds };
            (Holder::from_grant(&live.grant), grant)
        })
    };
    let is_expiring = |grant: &ExpiringGrant| match grant.kind {
        GrantKind::Agent => grant.remaining_seconds < AGENT_WARNING_SECONDS,
        _ => grant.remaining_seconds < WARNING_SECONDS,
    };
    let mut last_grants: HashMap<_, _> =
        list_grants().filter(|(_, grant)| is_expiring(grant)).collect();
    if !last_grants.is_empty() {
        for (holder, grant) in list_grants() {
            if let Some(last) = last_grants.get_mut(&holder)
                && grant.remaining_seconds > last.remaining_seconds
            {
                *last = grant;
            }
        }
    }
    last_grants.into_values().filter(is_expiring).collect()
}
