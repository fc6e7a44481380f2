//! Replays a realm through the tenure of a former station that the mirror policy excludes.
//!
//! Only the log proves who governs the realm now, so a source's statement starts the replay and lifts no
//! refusal. The realm takes commits from that source alone, and serves none until the mirror's head names
//! an admitted station.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::{RealmId, decode, encode};
use realmlog_transport::Link;

use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::intake::Origin;
use crate::wire::{LaterStation, PageRequest, Request, STATION_CHANNEL};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_secs(1);

struct Replay {
    /// The source's last announced commit.
    last_number: u64,
    /// Whether the source has stated that an admitted station governs the realm.
    is_pulling: bool,
}

/// One task per realm and source.
#[derive(Default)]
pub(super) struct Replays(Mutex<HashMap<RealmId, HashMap<Link, Replay>>>);

/// Removes its entry of [`Replays`], also if the task never starts.
struct ReplayGuard {
    context: Arc<Context>,
    realm: RealmId,
    source: Link,
}

impl ReplayGuard {
    /// Returns the source's last announced commit.
    fn set_pulling(&self, is_pulling: bool) -> u64 {
        let mut replays = self.context.catch_up.1.0.lock();
        let replay = replays.get_mut(&self.realm).and_then(|sources| sources.get_mut(&self.source));
        let replay = replay.expect("only the guard removes its entry");
        replay.is_pulling = is_pulling;
        replay.last_number
    }
}

impl Drop for ReplayGuard {
    fn drop(&mut self) {
        let mut replays = self.context.catch_up.1.0.lock();
        replays.entry(self.realm).and_modify(|sources| _ = sources.remove(&self.source));
        if replays.get(&self.realm).is_some_and(|sources| sources.is_empty()) {
            replays.remove(&self.realm);
        }
    }
}

impl Context {
    /// Returns whether a source is sending `realm` although the policy refuses it.
    pub fn is_replaying_excluded(&self, realm: &RealmId) -> bool {
        self.has_replay_source(realm, |_| true)
    }

    /// Returns whether a replay of `realm` runs, or has begun and waits for its next attempt. A pull can
    /// also succeed before the excluded tenure ends, since a refused page counts as a claim.
    pub fn has_unfinished_replay(&self, realm: &RealmId) -> bool {
        self.is_replaying_excluded(realm)
            || (self.policy.has_begun_replay(realm)
                // Only a certified commit shows that the realm exists.
                && self.ledgers.mirror.get_head(realm).is_some()
                && !self.is_head_station_over_quota(realm))
    }

    /// Returns whether `origin` may extend the refused `realm`. The excluded station's quota applies.
    pub fn is_replay_source(&self, realm: &RealmId, origin: Origin) -> bool {
        let organization = self.get_link_organization(origin.link);
        self.has_replay_source(realm, |link| self.get_link_organization(link) == organization)
            && !self.is_head_station_over_quota(realm)
    }

    fn is_head_station_over_quota(&self, realm: &RealmId) -> bool {
        let head = self.ledgers.mirror.get_head(realm);
        head.is_some_and(|head| self.is_station_over_quota(&head.station))
    }

    fn has_replay_source(&self, realm: &RealmId, is_selected: impl Fn(Link) -> bool) -> bool {
        self.has_excluded_station(realm)
            && self.catch_up.1.0.lock().get(realm).is_some_and(|sources| {
                sources.iter().any(|(link, replay)| replay.is_pulling && is_selected(*link))
            })
    }

    /// Acts on the claim of `source` that it holds `realm` through `last_number`.
    pub(super) fn start_excluded_replay(
        self: &Arc<Self>,
        realm: RealmId,
        source: Link,
        last_number: u64,
    ) {
        if !self.has_excluded_station(&realm)
            || self.find_station_refusal(&self.get_link_organization(source)).is_some()
            || self.incidents.get_condition(&realm).is_some()
            || self.is_head_station_over_quota(&realm)
        {
            return;
        }
        {
            let mut replays = self.catch_up.1.0.lock();
            let sources = replays.entry(realm).or_default();
            if let Some(replay) = sources.get_mut(&source) {
                return replay.last_number = last_number;
            }
            sources.insert(source, Replay { last_number, is_pulling: false });
        }
        let (context, guard) = (self.clone(), ReplayGuard { context: self.clone(), realm, source });
        self.spawn_peer_task(source, 0, async move {
            let last_number = guard.set_pulling(false);
            let result = context.replay_excluded_realm(&guard, last_number).await;
            let is_resumed = context.resume_transferred_realm(realm);
            guard.set_pulling(false);
            if result.is_err() && !is_resumed {
                tokio::time::sleep(RETRY_DELAY).await;
            }
            let claimed_number = guard.set_pulling(false);
            drop(guard);
            if is_resumed {
                context.follow_new_station(realm);
            }
            if is_resumed || result.is_err() {
                context.inbound.forget_cursor(source);
            } else if claimed_number != last_number {
                context.record_claim(realm, source, claimed_number);
            }
            result
        });
    }

    async fn replay_excluded_realm(
        self: &Arc<Self>,
        guard: &ReplayGuard,
        last_number: u64,
    ) -> Result<()> {
        let (realm, source) = (guard.realm, guard.source);
        if !self.request_admitted_station(realm, source, last_number).await? {
            return Ok(());
        }
        self.policy.record_replay(realm);
        guard.set_pulling(true);
        let mut result = self.pull_commits(realm, source.into(), last_number).await;
        if matches!(result, Err(FederationError::Unavailable)) {
            result = self.pull_from_nodes(realm, source, last_number).await;
        }
        if matches!(result, Err(FederationError::RetiredKey)) {
            result = self.pull_retired_commits(realm, source.into(), last_number).await;
        }
        result
    }

    /// Returns whether a sibling's log ends in an admitted station's tenure, or another organization
    /// governs commit `last_number` itself.
    async fn request_admitted_station(
        &self,
        realm: RealmId,
        source: Link,
        last_number: u64,
    ) -> Result<bool> {
        if !matches!(source, Link::Sibling(_)) {
            let probe = Request::History(PageRequest::for_authority_probe(realm, last_number));
            return self.call_peer(source, &probe, CALL_TIMEOUT).await.map(|_| true);
        }
        let response =
            self.transport.call(source, STATION_CHANNEL, &encode(&realm), CALL_TIMEOUT).await?;
        let later = decode::<Option<LaterStation>>(&response).ok().flatten();
        Ok(later.is_some_and(|later| self.find_station_refusal(&later.station).is_none()))
    }
}
