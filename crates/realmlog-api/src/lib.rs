//! The client-facing HTTP API of a node, which `docs/api.md` describes, and the web console.
//!
//! Submissions pass straight to the station. Every read of a realm goes through
//! `Reader::read_realm`, which orders it after a read barrier, and then through `access`, which
//! decides what the reader may see.

// A panic ends the node, and a client's failover then repeats its request at the next one.
#![cfg_attr(
    not(test),
    deny(
        clippy::expect_used,
        clippy::indexing_slicing,
        clippy::panic,
        clippy::string_slice,
        clippy::unreachable,
        clippy::unwrap_used
    )
)]

mod acceptance;
mod access;
mod annotations;
mod body_memory;
mod body_wait;
mod closed_redaction_outcomes;
mod closed_redactions;
mod connections;
mod continuations;
mod decompression;
mod denials;
mod display_names;
mod error;
mod event_pages;
mod extract;
mod lagging_realms;
mod mirrored_stations;
mod outbox;
mod paused_realms;
mod pipeline;
mod placement;
mod read_memory;
mod read_pool;
mod reader;
mod refusals;
mod request_limits;
mod restored_state;
mod routes;
mod scan;
mod server;
mod side_runtime;
mod station_time;
mod subscriptions;
mod views;

use std::io;
use std::sync::Arc;

use axum::Router;
use futures::future::BoxFuture;
use realmlog_client::Denial;
use realmlog_ledger::{Ledgers, SearchIndex};
use realmlog_protocol::{GrantId, OrganizationId, RealmId, Rejection};
use realmlog_station::Station;

pub use crate::connections::ClientConnection;
use crate::connections::Connections;
use crate::denials::DenialLog;
pub use crate::denials::SiblingDenials;
pub use crate::display_names::DisplayNameSender;
use crate::read_pool::ReadPool;
use crate::side_runtime::SideRuntime;
use crate::station_time::StationTimes;
use crate::subscriptions::Hub;
use crate::views::ViewCache;

/// What the API needs to know about the rest of its node.
pub trait NodeView: DisplayNameSender + Send + Sync + 'static {
    /// Returns the client URL of the Raft leader, if it is known. Called only on followers.
    fn get_leader_url(&self) -> Option<String>;
    /// Returns the directory's names, this organization's included.
    fn list_organizations(&self) -> Vec<(OrganizationId, String)>;
    /// Returns station health and peer lag. Every authenticated client can read it.
    fn fetch_status(&self) -> BoxFuture<'_, serde_json::Value>;
    /// Returns for each of `organizations` whether it answers this organization.
    fn check_reachability<'a>(
        &'a self,
        organizations: &'a [OrganizationId],
    ) -> BoxFuture<'a, Vec<bool>>;
    /// Returns whether the node is fetching commits of `realm` that it knows of.
    fn is_catching_up(&self, realm: &RealmId) -> bool;
    /// Lists the realms that a credible source holds further, each with its claimed commit count.
    fn list_claimed_commit_counts(&self) -> Vec<(RealmId, u64)>;
    /// Returns [`Api::list_local_denials`] of the organization's other nodes.
    fn fetch_sibling_denials(&self, grant: GrantId) -> BoxFuture<'_, SiblingDenials>;
    /// Fails if the node accepts no more commits of `realm` from its station.
    fn check_realm(&self, realm: &RealmId) -> Result<(), Rejection>;

    /// Fails if this node has refused commits of `realm` for lack of disk space, or has read
    /// one that it still lacks.
    fn check_disk_share(&self, realm: &RealmId) -> Result<(), Rejection>;
    /// Returns what those commits have changed for `member`, as far as this node has read them.
    fn get_scanned_view(
        &self,
        realm: &RealmId,
        member: &realmlog_protocol::Identity,
    ) -> Option<realmlog_ledger::ScannedView>;
    /// Returns whether the mirror policy excludes `station` by `denied_stations` or `allowed_stations`.
    fn is_station_denied(&self, station: &OrganizationId) -> bool;
    /// Returns whether the mirror policy refuses `realm`. During a replay that can end the refusal,
    /// [`Self::check_realm`] gives `replica_behind` instead of `forbidden`.
    fn is_refused_by_policy(&self, realm: &RealmId) -> bool;
    /// Returns why `realm` has been unable to commit or catch up for some time, if it has.
    fn get_stall_reason(&self, realm: &RealmId) -> Option<String>;
    /// Applies the commits that the node has received and deferred. Called before each read.
    fn prepare_for_read(&self) -> BoxFuture<'_, ()>;
    /// Waits until a restarted node has caught up in `realm`, or in all realms if it is `None`.
    fn wait_for_catch_up(&self, realm: Option<RealmId>) -> BoxFuture<'_, Result<(), Rejection>>;
}

/// The parts of an [`Api`].
pub struct ApiConfig {
    /// Takes submissions and provides read barriers.
    pub station: Station,
    /// The realms to serve.
    pub ledgers: Ledgers,
    /// The directory and the node's status.
    pub node: Arc<dyn NodeView>,
    /// More routes for the same listener. They do their own authentication.
    pub extra_routes: Router,
}

/// Serves client connections. Clones share all state.
#[derive(Clone)]
pub struct Api {
    state: Arc<ApiState>,
    router: Router,
}

struct ApiState {
    /// Held while this node searches the control log for the addresses of earlier persons.
    address_search_lock: tokio::sync::Mutex<()>,
    organization: OrganizationId,
    station: Station,
    ledgers: Ledgers,
    node: Arc<dyn NodeView>,
    hub: Arc<Hub>,
    connections: Arc<Connections>,
    denials: DenialLog,
    answered_redactions: Arc<closed_redaction_outcomes::AnsweredRedactions>,
    views: ViewCache,
    station_times: StationTimes,
    search_index: SearchIndex,
    read_pool: ReadPool,
    /// Runs the connections that `placement` takes off the node's event loop.
    heavy_runtime: Arc<SideRuntime>,
}

impl Api {
    /// Builds the routes, starts their threads and registers a listener on the ledgers.
    pub fn new(ApiConfig { station, ledgers, node, extra_routes }: ApiConfig) -> io::Result<Self> {
        let state = Arc::new(ApiState {
            address_search_lock: Default::default(),
            organization: station.read_control_state(|control| control.get_organization()),
            hub: Hub::start(station.clone(), ledgers.clone(), node.clone()),
            station,
            ledgers,
            node,
            connections: Arc::default(),
            denials: DenialLog::default(),
            answered_redactions: Arc::default(),
            views: ViewCache::default(),
            station_times: StationTimes::default(),
            search_index: SearchIndex::default(),
            read_pool: ReadPool::start()?,
            heavy_runtime: Arc::new(SideRuntime::start("connections")?),
        });
        tokio::spawn(acceptance::record_earlier_realms_at_start(Arc::downgrade(&state)));
        tokio::spawn(mirrored_stations::record_mirrored_stations(Arc::downgrade(&state)));
        tokio::spawn(display_names::deliver_display_names(Arc::downgrade(&state)));
        Ok(Self { router: routes::build_router(state.clone(), extra_routes), state })
    }

    /// Returns a function that says whether any subscription or read is waiting for a commit.
    pub fn create_reader_probe(&self) -> impl Fn() -> bool + Send + Sync + use<> {
        let hub = Arc::downgrade(&self.state.hub);
        move || hub.upgrade().is_some_and(|hub| hub.has_readers())
    }

    /// Returns this node's recent denials of requests under `grant` and the grants below it.
    pub fn list_local_denials(&self, grant: &GrantId) -> Result<Vec<Denial>, Rejection> {
        self.state.list_local_denials(grant).map_err(|error| error.0)
    }

    /// Returns the number of open subscriptions.
    pub fn get_subscription_count(&self) -> usize {
        self.state.hub.get_subscription_count()
    }
}
