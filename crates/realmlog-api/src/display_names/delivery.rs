//! Sends this organization's display names to the other organizations of their realms.
//!
//! Only the leader sends, and it keeps its progress in memory. A receiver ignores what it has, so a new
//! leader sends everything again.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use futures::future::BoxFuture;
use realmlog_protocol::{OrganizationId, RealmId, Rejection, decode, encode, reject, require};
use tokio::sync::broadcast::Receiver;
use tokio::sync::broadcast::error::TryRecvError;
use tokio::task::JoinSet;

use super::{DisplayNames, NameChange};
use crate::{Api, ApiState};

/// Any node stores a name, and nothing tells the leader.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// A peer that was upgraded or restored gets the names after at most this long.
const RESEND_INTERVAL: Duration = Duration::from_secs(600);
const MAX_CHANGES_PER_REQUEST: usize = 1_024;
const MAX_REQUEST_BYTES: usize = 512 << 10;

/// Reaches other organizations.
pub trait DisplayNameSender {
    /// Passes `request` to [`Api::store_display_names`] at a node of `organization`. Returns `false` if
    /// it should be sent again soon.
    fn send_display_names(
        &self,
        organization: OrganizationId,
        request: Vec<u8>,
    ) -> BoxFuture<'_, bool>;
}

#[derive(Default)]
struct Peer {
    /// For each realm, the `change_count` at which its names were last queued.
    queued_counts: HashMap<RealmId, u32>,
    unsent_changes: Vec<NameChange>,
    has_task: bool,
}

struct Delivery {
    started_at: Instant,
    membership_changes: Receiver<RealmId>,
    /// The `change_count` at which every realm was last considered.
    seen_count: u32,
    peers: HashMap<OrganizationId, Peer>,
    /// Each returns its peer and the changes that the peer has not confirmed.
    tasks: JoinSet<(OrganizationId, Vec<NameChange>)>,
}

/// Runs for as long as the API exists.
pub(crate) async fn deliver_display_names(api: Weak<ApiState>) {
    let mut delivery = None;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let Some(api) = api.upgrade() else { return };
        let names = api.station.is_leader().then(|| api.load_display_names(api.organization));
        match names {
            Some(Ok(names)) if names.change_count > 0 => {
                delivery
                    .take_if(|state: &mut Delivery| state.started_at.elapsed() > RESEND_INTERVAL);
                let delivery = delivery.get_or_insert_with(|| Delivery::new(&api));
                delivery.queue_changes(&api, &names).await;
                delivery.start_tasks(&api);
            }
            _ => delivery = None,
        }
    }
}

impl Delivery {
    fn new(api: &ApiState) -> Self {
        Self {
            started_at: Instant::now(),
            membership_changes: api.hub.watch_memberships(),
            seen_count: 0,
            peers: HashMap::default(),
            tasks: JoinSet::new(),
        }
    }

    /// Returns the realms whose names or members have changed since the last call.
    fn take_changed_realms(&mut self, names: &DisplayNames) -> HashSet<RealmId> {
        let mut realms = HashSet::default();
        loop {
            match self.membership_changes.try_recv() {
                Ok(realm) => _ = realms.insert(realm),
                Err(TryRecvError::Lagged(_)) => self.seen_count = 0,
                Err(_) => break,
            }
        }
        let seen_count = std::mem::replace(&mut self.seen_count, names.change_count);
        if seen_count < names.change_count {
            for (realm, persons) in &names.realms {
                if persons.values().any(|(index, _)| *index >= seen_count) {
                    realms.insert(*realm);
                }
            }
        }
        realms
    }

    async fn queue_changes(&mut self, api: &ApiState, names: &DisplayNames) {
        for realm in self.take_changed_realms(names) {
            let Some(persons) = names.realms.get(&realm) else { continue };
            tokio::task::coop::consume_budget().await;
            let members = api.ledgers.select_ledger(&realm).and_then(|ledger| {
                ledger.read_membership(&realm, |state| {
                    Vec::from_iter(state.list_organizations().copied())
                })
            });
            for organization in members.into_iter().flatten().filter(|id| *id != api.organization) {
                let peer = self.peers.entry(organization).or_default();
                let start = peer.queued_counts.insert(realm, names.change_count).unwrap_or(0);
                if start < names.change_count {
                    let changes = persons.values().filter(|(index, _)| *index >= start);
                    peer.unsent_changes.extend(changes.map(|(_, change)| change.clone()));
                }
            }
        }
    }

    fn start_tasks(&mut self, api: &Arc<ApiState>) {
        while let Some(Ok((organization, changes))) = self.tasks.try_join_next() {
            let peer = self.peers.entry(organization).or_default();
            peer.unsent_changes.extend(changes);
            peer.has_task = false;
        }
        for (organization, peer) in &mut self.peers {
            if !peer.has_task && !peer.unsent_changes.is_empty() {
                peer.has_task = true;
                let changes = std::mem::take(&mut peer.unsent_changes);
                self.tasks.spawn(send_changes(api.clone(), *organization, changes));
            }
        }
    }
}

async fn send_changes(
    api: Arc<ApiState>,
    organization: OrganizationId,
    mut changes: Vec<NameChange>,
) -> (OrganizationId, Vec<NameChange>) {
    while !changes.is_empty() {
        let start = changes.len().saturating_sub(MAX_CHANGES_PER_REQUEST);
        if !api.node.send_display_names(organization, encode(&&changes[start..])).await {
            tokio::time::sleep(RETRY_DELAY).await;
            break;
        }
        changes.truncate(start);
    }
    (organization, changes)
}

impl Api {
    /// Stores the names in a `request` of [`DisplayNameSender::send_display_names`] as those of the persons
    /// of `sender`, which the connection has authenticated.
    pub async fn store_display_names(
        &self,
        sender: OrganizationId,
        request: &[u8],
    ) -> Result<(), Rejection> {
        let byte_count = request.len();
        require!(
            byte_count <= MAX_REQUEST_BYTES,
            RequestTooLarge,
            "the display names have {byte_count} bytes, and the limit is {MAX_REQUEST_BYTES}"
        );
        let changes = decode(request)
            .map_err(|error| reject!(Malformed, "cannot decode display names: {error}"))?;
        self.state.store_name_changes(sender, changes).await.map_err(|error| error.0)
    }
}
