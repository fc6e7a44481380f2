//! Finds the station of a realm that is being replayed. The mirror's head may name a former one,
//! which cannot supply the commits that the replay must drop in order to advance.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use realmlog_ledger::RealmHead;
use realmlog_protocol::{OrganizationId, RealmId, decode, encode};
use realmlog_transport::{Link, create_frame_handler};

use crate::context::Context;
use crate::intake::Origin;
use crate::wire::{LaterStation, PageRequest, Request, STATION_CHANNEL};

const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct LaterStations {
    by_realm: Mutex<HashMap<RealmId, LaterStation>>,
    running_searches: Mutex<HashSet<RealmId>>,
}

impl Context {
    pub(super) fn register_station_handler(self: &Arc<Self>) {
        let handler = create_frame_handler(self, |context, _, frame| {
            if let (Ok(realm), Some(responder)) = (decode(&frame.payload), frame.responder) {
                responder.respond(&encode(&context.find_last_station(&realm)));
            }
        });
        self.transport.register_internal(STATION_CHANNEL, handler);
    }

    /// Returns the station that governs commits after `head`, if it can supply its history now.
    pub(super) fn find_later_station(&self, head: &RealmHead) -> Option<OrganizationId> {
        let later = *self.dropping.later_stations.by_realm.lock().get(&head.realm)?;
        self.is_usable_station(head, &later).then_some(later.station)
    }

    pub(super) fn forget_finished_replays(&self) {
        let by_realm = &self.dropping.later_stations.by_realm;
        let entries = Vec::from_iter(by_realm.lock().iter().map(|(id, later)| (*id, *later)));
        for (realm, later) in entries {
            if self.get_next_number(&realm) > later.last_number {
                by_realm.lock().remove(&realm);
            }
        }
    }

    /// Starts a search if the disk is short. The caller has a page from `origin` that the station of
    /// the mirror's head has certified, so that an unsigned claim alone makes no mirror drop.
    pub fn start_station_search(self: &Arc<Self>, realm: RealmId, origin: Origin) {
        if origin.route.is_recovery()
            || !self.ledgers.mirror.is_disk_short()
            || self.find_head_without_source(&realm).is_none()
            || !self.dropping.later_stations.running_searches.lock().insert(realm)
        {
            return;
        }
        // A realm that pauses for space loses its claims.
        let (context, mut claims) = (self.clone(), HashMap::default());
        claims.extend(self.catch_up.list_claims(&realm));
        self.spawn_task(async move {
            while let Some(head) = context.find_head_without_source(&realm) {
                if let Some(later) = context.request_later_station(&head, &claims).await {
                    context.dropping.later_stations.by_realm.lock().insert(realm, later);
                    break;
                }
                tokio::time::sleep(SEARCH_INTERVAL).await;
                if !context.catch_up.is_lagging(&realm) && !context.is_paused_for_space(&realm) {
                    break;
                }
                claims.extend(context.catch_up.list_claims(&realm));
            }
            context.dropping.later_stations.running_searches.lock().remove(&realm);
        });
    }

    /// Returns the mirror's head of `realm`, unless a known station can supply its commits.
    fn find_head_without_source(&self, realm: &RealmId) -> Option<RealmHead> {
        let head = self.ledgers.mirror.get_head(realm)?;
        let has_source = self.find_later_station(&head).is_some()
            || (self.can_supply_history(&head.station)
                && !self.is_ahead_of_station(&head)
                && self.find_coverage(&head).is_some());
        (!has_source).then_some(head)
    }

    /// An own station that is halted or recovering may need the commits of its tenure.
    fn is_usable_station(&self, head: &RealmHead, later: &LaterStation) -> bool {
        later.last_number > head.number
            && ![head.station, self.organization].contains(&later.station)
            && self.can_supply_history(&later.station)
            && (head.station != self.organization || self.certify_commits(&[]).is_some())
    }

    /// Asks the siblings, and then each organization in `claims` whether it governs its claimed commit.
    async fn request_later_station(
        &self,
        head: &RealmHead,
        claims: &HashMap<Link, u64>,
    ) -> Option<LaterStation> {
        let request = encode(&head.realm);
        for link in self.list_sibling_links() {
            if let Some(session) = self.transport.get_session(link)
                && let Ok(response) = session.call(STATION_CHANNEL, &request, CALL_TIMEOUT).await
                && let Ok(Some(later)) = decode(&response)
                && self.is_usable_station(head, &later)
            {
                return Some(later);
            }
        }
        for (&link, &last_number) in claims {
            let Link::Organization(station) = link else { continue };
            let later = LaterStation { station, last_number };
            let probe = Request::History(PageRequest::for_authority_probe(head.realm, last_number));
            if self.is_usable_station(head, &later)
                && self.call_peer(link, &probe, CALL_TIMEOUT).await.is_ok()
            {
                return Some(later);
            }
        }
        None
    }

    /// Returns the station of the last commit of `realm` that this node knows of.
    fn find_last_station(&self, realm: &RealmId) -> Option<LaterStation> {
        let later = self.dropping.later_stations.by_realm.lock().get(realm).copied();
        later.or_else(|| {
            self.ledgers.mirror.read_membership(realm, |state| {
                let last_number = state.get_head()?.header.number;
                Some(LaterStation { station: state.find_station_at(last_number)?, last_number })
            })?
        })
    }
}
