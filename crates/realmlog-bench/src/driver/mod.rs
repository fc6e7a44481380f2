//! The load generator: it creates a model's population through the public API and submits its traffic.
//!
//! A [`Driver`] holds the state that all generator threads share. Each thread is a [`Worker`] with
//! its own connections. Every submission passes through [`Worker::submit_events`], which checks the
//! answer and records it with the observer.

mod arrival_queues;
mod churn;
mod content;
mod control;
mod disturbances;
mod invalid;
mod population;
mod read_back;
mod receipts;
mod setup;
mod signer;
mod submit;
mod subscribers;
mod tally;
mod traffic;
mod worker;

use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, MutexGuard};
use realmlog_client::ConnectionOptions;
use realmlog_protocol::{CircleId, RealmId, SigningKey, StationAuthority};

pub use content::Draw;
pub use disturbances::Backlog;
pub use population::{Person, Population};
pub use signer::{EventContext, PendingEvent, Signer};
pub use submit::{CommittedEvent, EventResult};
pub use subscribers::Subscribers;
pub use tally::{FailedEvent, RevocationSample, Tally};
pub use traffic::{Pacing, TrafficOptions};
pub use worker::{Generator, Worker};

use crate::model::Model;
use crate::observer::{Observer, SharedRealmLog};

/// How the generator reaches and administers one organization.
#[derive(Clone)]
pub struct OrganizationAccess {
    pub root_key: SigningKey,
    /// Verifies the organization's receipts.
    pub station: StationAuthority,
    pub connection_options: ConnectionOptions,
}

/// A realm that exists on the servers.
pub struct RealmHandle {
    pub id: RealmId,
    /// The index of the station's organization.
    pub station: usize,
    /// The ids of the circles, in the order of the realm's plan.
    pub circles: Vec<CircleId>,
    pub log: SharedRealmLog,
}

/// The state that the generator threads share.
pub struct Driver {
    pub model: Arc<Model>,
    pub observer: Arc<Observer>,
    /// The model's organizations, followed by any that join later.
    pub organizations: Vec<OrganizationAccess>,
    /// The organizations whose traffic this process generates, ascending.
    pub local_organizations: Vec<usize>,
    populations: Vec<OnceLock<Mutex<Population>>>,
    realm_owners: Vec<OnceLock<Arc<Signer>>>,
    realms: Vec<OnceLock<Arc<RealmHandle>>>,
}

impl RealmHandle {
    /// Returns the id of the plan's `circle`. `None` is the root circle.
    pub fn get_circle_id(&self, circle: Option<u16>) -> CircleId {
        circle.map_or(self.id.get_root_circle(), |index| self.circles[usize::from(index)])
    }

    /// Records that `organization` has become a member, so that its nodes must apply the realm.
    pub fn add_organization(&self, organization: usize) {
        if let Some(membership) = &mut self.log.lock().membership {
            membership.organizations.push(organization);
        }
    }
}

impl Driver {
    /// Creates a driver without a population. Call [`Generator::create_population`] before any other use.
    pub fn new(
        model: Arc<Model>,
        observer: Arc<Observer>,
        organizations: Vec<OrganizationAccess>,
        local_organizations: Vec<usize>,
    ) -> Self {
        Self {
            populations: organizations.iter().map(|_| OnceLock::new()).collect(),
            realm_owners: organizations.iter().map(|_| OnceLock::new()).collect(),
            realms: model.topology.realms.iter().map(|_| OnceLock::new()).collect(),
            model,
            observer,
            organizations,
            local_organizations,
        }
    }

    /// Locks the population of a local `organization`.
    pub fn lock_population(&self, organization: usize) -> MutexGuard<'_, Population> {
        self.populations[organization]
            .get()
            .expect("the organization is local and its keys are granted")
            .lock()
    }

    /// Returns the person who owns the realms of `organization`'s station and signs their membership changes.
    /// This person is additional to the workload's counts and sends no other traffic.
    pub fn get_realm_owner(&self, organization: usize) -> &Arc<Signer> {
        self.realm_owners[organization].get().expect("the keys are granted")
    }

    /// Returns the realm with the plan index `realm`.
    pub fn get_realm(&self, realm: usize) -> &Arc<RealmHandle> {
        self.realms[realm].get().expect("the realms are created")
    }

    /// Returns whether this process generates the traffic of `organization`.
    pub fn is_local(&self, organization: usize) -> bool {
        self.local_organizations.binary_search(&organization).is_ok()
    }
}
