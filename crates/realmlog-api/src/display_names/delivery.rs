//! Sends this organization's display names to the other organizations of their realms.
//!
//! Only the leader sends, and it keeps its progress in memory. A receiver ignores what it has, so a new
//! leader sends everything again.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use futures::future::BoxFuture;
use realmlog_protocol::{
    ErrorCode, OrganizationId, PersonId, RealmId, Rejection, decode, encode, reject, require,
};
use tokio::sync::broadcast::Receiver;
use tokio::sync::broadcast::error::TryRecvError;
use tokio::task::JoinSet;

use super::NameChange;
use crate::annotations::AnnotationKey;
use crate::{Api, ApiState};

/// Any node stores a name, and nothing tells the leader.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// A peer that was upgraded or restored gets the names after at most this long.
const RESEND_INTERVAL: Duration = Duration::from_secs(600);
/// A new leader reads a long log over several polls, so that it does not delay commits.
const MAX_CHANGES_PER_POLL: usize = 2_048;
const MAX_CHANGES_PER_REQUEST: usize = 1_024;
const MAX_REQUEST_BYTES: usize = 512 << 10;
/// How long a request waits for the commit that makes its sender a member. The caller waits for 3 s.
const MEMBERSHIP_TIMEOUT: Duration = Duration::from_millis(1_500);
const MEMBERSHIP_POLL_INTERVAL: Duration = Duration::from_millis(50);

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
    /// For each realm, the [`Delivery::change_count`] at which its names were last queued.
    queued_counts: HashMap<RealmId, u32>,
    unsent_changes: Vec<NameChange>,
    has_task: bool,
}

struct Delivery {
    /// The changes of the organization's log that `names` reflects.
    change_count: u32,
    /// Each current change with its index.
    names: HashMap<RealmId, HashMap<PersonId, (u32, NameChange)>>,
    /// Subscribes once there is a name.
    membership_changes: Option<Receiver<RealmId>>,
    resend_time: Instant,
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
        if api.station.is_leader() {
            let delivery = delivery.get_or_insert_with(Delivery::new);
            delivery.queue_changes(&api).await;
            delivery.start_tasks(&api);
        } else {
            delivery = None;
        }
    }
}

impl Delivery {
    fn new() -> Self {
        Self {
            change_count: 0,
            names: HashMap::default(),
            membership_changes: None,
            resend_time: Instant::now() + RESEND_INTERVAL,
            peers: HashMap::default(),
            tasks: JoinSet::new(),
        }
    }

    /// Returns the realms whose names have changed since the last call. It repeats a failed read then.
    fn read_changes(&mut self, api: &ApiState) -> HashSet<RealmId> {
        let get_key = |index| AnnotationKey::OrganizationNameChange(api.organization, index);
        let changes = api.read_annotation_log::<NameChange>(self.change_count, get_key);
        let mut realms = HashSet::default();
        for change in changes.map_while(Result::ok).take(MAX_CHANGES_PER_POLL) {
            realms.insert(change.realm);
            let persons = self.names.entry(change.realm).or_default();
            if persons.get(&change.person).is_none_or(|(_, old)| change.is_newer_than(old)) {
                persons.insert(change.person, (self.change_count, change));
            }
            self.change_count += 1;
        }
        realms
    }

    /// Returns the realms of which some organization may lack a name.
    fn take_due_realms(&mut self, api: &ApiState) -> HashSet<RealmId> {
        let mut realms = self.read_changes(api);
        if self.names.is_empty() {
            return realms;
        }
        if Instant::now() >= self.resend_time {
            self.resend_time = Instant::now() + RESEND_INTERVAL;
            (self.peers, self.tasks) = Default::default();
            realms.extend(self.names.keys());
        }
        let receiver = self.membership_changes.get_or_insert_with(|| api.hub.watch_memberships());
        loop {
            match receiver.try_recv() {
                Ok(realm) => _ = realms.insert(realm),
                Err(TryRecvError::Lagged(_)) => realms.extend(self.names.keys()),
                Err(_) => return realms,
            }
        }
    }

    async fn queue_changes(&mut self, api: &ApiState) {
        for realm in self.take_due_realms(api) {
            let Some(persons) = self.names.get(&realm) else { continue };
            tokio::task::coop::consume_budget().await;
            let members = api.ledgers.select_ledger(&realm).and_then(|ledger| {
                ledger.read_membership(&realm, |state| {
                    Vec::from_iter(state.list_organizations().copied())
                })
            });
            for organization in members.into_iter().flatten().filter(|id| *id != api.organization) {
                let peer = self.peers.entry(organization).or_default();
                let start = peer.queued_counts.insert(realm, self.change_count).unwrap_or(0);
                if start < self.change_count {
                    let changes = persons.values().filter(|(index, change)| {
                        *index >= start && api.is_name_confirmed(change).unwrap_or(false)
                    });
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
    changes: Vec<NameChange>,
) -> (OrganizationId, Vec<NameChange>) {
    let mut unconfirmed_changes = Vec::new();
    // A request fails while the peer lacks one of its realms, which must not block the other requests.
    for changes in changes.chunks(MAX_CHANGES_PER_REQUEST) {
        if !api.node.send_display_names(organization, encode(&changes)).await {
            unconfirmed_changes.extend_from_slice(changes);
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
    (organization, unconfirmed_changes)
}

impl Api {
    /// Stores the names in a `request` of [`DisplayNameSender::send_display_names`] as those of the persons
    /// of `sender`, which the connection has authenticated. It stores only those of realms in which `sender` is
    /// or was a member, and fails with a retryable error if another realm may yet become one of them.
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
        let mut changes: Vec<NameChange> = decode(request)
            .map_err(|error| reject!(Malformed, "cannot decode display names: {error}"))?;
        let state = &self.state;
        changes.retain(|change| {
            !state
                .node
                .check_realm(&change.realm)
                .is_err_and(|error| error.code == ErrorCode::Forbidden)
        });
        let is_shared = |change: &NameChange| {
            let ledger = state.ledgers.select_ledger(&change.realm);
            ledger
                .and_then(|ledger| ledger.get_last_visible_commit(&change.realm, &sender))
                .is_some()
        };
        let deadline = Instant::now() + MEMBERSHIP_TIMEOUT;
        while !changes.iter().all(is_shared) && Instant::now() < deadline {
            tokio::time::sleep(MEMBERSHIP_POLL_INTERVAL).await;
        }
        let (shared, unshared): (Vec<_>, Vec<_>) = changes.into_iter().partition(is_shared);
        state.store_name_changes(sender, shared).await.map_err(|error| error.0)?;
        unshared.first().map_or(Ok(()), |NameChange { realm, .. }| {
            Err(reject!(
                ReplicaBehind,
                "this node has no commit that admits organization {sender} to realm {realm}"
            ))
        })
    }
}
