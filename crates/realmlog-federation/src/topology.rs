//! Which organizations share which realms with this one, and the links that follow from that.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use realmlog_engine::index_set::IndexSet;
use realmlog_engine::publisher::Audience;
use realmlog_ledger::{AppliedBatch, RealmOrganizations};
use realmlog_protocol::{OrganizationId, RealmId};
use realmlog_transport::Link;

use crate::context::Context;

/// What the audiences reflect, besides the commits that the ledgers' listeners report.
#[derive(Default)]
struct AudienceInputs {
    ledger_epochs: Option<[u64; 2]>,
    /// Audiences omit the members that are not in the directory, of which a realm can name 100,000.
    directory_organizations: HashSet<OrganizationId>,
}

/// A dense index for every organization that has shared a realm since this process started.
#[derive(Default)]
struct Peers {
    indexes: HashMap<OrganizationId, usize>,
    by_index: Vec<OrganizationId>,
}

#[derive(Default)]
pub(crate) struct Topology {
    /// Locked throughout a rebuild, so that a second caller waits for its result.
    inputs: Mutex<AudienceInputs>,
    peers: Mutex<Peers>,
    audiences: Mutex<HashMap<RealmId, Arc<Audience>>>,
}

impl Topology {
    pub fn get_audience(&self, realm: &RealmId) -> Option<Arc<Audience>> {
        self.audiences.lock().get(realm).cloned()
    }

    /// Returns the audience of each of `realms`, or `None` if it has no other organization.
    pub fn find_shared_audiences<'a>(
        &self,
        realms: impl Iterator<Item = &'a RealmId>,
    ) -> Vec<Option<Arc<Audience>>> {
        let audiences = self.audiences.lock();
        let is_shared = |audience: &&Arc<Audience>| !audience.organizations.is_empty();
        realms.map(|realm| audiences.get(realm).filter(is_shared).cloned()).collect()
    }

    pub fn find_peer_index(&self, organization: &OrganizationId) -> Option<usize> {
        self.peers.lock().indexes.get(organization).copied()
    }

    pub fn get_peer(&self, peer_index: usize) -> OrganizationId {
        self.peers.lock().by_index[peer_index]
    }

    pub fn list_organizations(&self) -> Vec<OrganizationId> {
        let mut organizations = self.peers.lock().by_index.clone();
        organizations.sort_unstable();
        organizations
    }
}

impl Context {
    /// Keeps a link to `organization` from now on, and returns its peer index. Returns `None` for
    /// the own organization and for one that is not in the directory.
    pub fn register_peer(&self, organization: OrganizationId) -> Option<usize> {
        if let Some(index) = self.topology.find_peer_index(&organization) {
            return Some(index);
        }
        if organization == self.organization {
            return None;
        }
        self.transport.directory().get_organization(&organization)?;
        self.transport.maintain_link(organization);
        let Peers { indexes, by_index } = &mut *self.topology.peers.lock();
        Some(*indexes.entry(organization).or_insert_with(|| {
            by_index.push(organization);
            by_index.len() - 1
        }))
    }

    /// Rebuilds every audience if a ledger's content has been replaced, which no listener reports.
    pub fn refresh_topology(&self) {
        let mut inputs = self.topology.inputs.lock();
        let ledgers = [&self.ledgers.governed, &self.ledgers.mirror];
        let epochs = ledgers.map(|ledger| ledger.get_change_cursor().epoch);
        if inputs.ledger_epochs.replace(epochs) == Some(epochs) {
            return;
        }
        for record in self.transport.directory().list_organizations() {
            inputs.directory_organizations.insert(record.id);
            self.register_former_member(record.id);
        }
        self.ledgers.list_heads().iter().for_each(|head| self.rebuild_audience(&head.realm));
    }

    /// Adds `organization`, which is in the directory, to the audiences of its realms.
    ///
    /// This must precede the answer to its first `Subscribe`. A commit that was published between
    /// the two would be neither pushed nor announced.
    pub fn add_to_audiences(&self, organization: OrganizationId) {
        let mut inputs = self.topology.inputs.lock();
        if inputs.directory_organizations.insert(organization) {
            self.register_former_member(organization);
            for realm in self.ledgers.list_realms_of_organization(&organization) {
                self.rebuild_audience(&realm);
            }
        }
    }

    /// A removed organization may still lack the commit that removed it.
    fn register_former_member(&self, organization: OrganizationId) {
        if !self.ledgers.governed.list_realms_of_organization(&organization).is_empty() {
            self.register_peer(organization);
        }
    }

    pub fn update_topology(&self, batch: &AppliedBatch) {
        for run in batch.runs.iter().filter(|run| run.membership_changed) {
            self.rebuild_audience(&run.head.realm);
        }
    }

    /// Returns up to `count` connected members other than the station, from a random position in id
    /// order. Commits that a few members hold thus reach all others in a few rounds.
    pub fn sample_connected_members(&self, realm: &RealmId, count: usize) -> Vec<OrganizationId> {
        let Some(audience) = self.topology.get_audience(realm) else { return Vec::new() };
        let start =
            RandomState::new().hash_one(realm) as usize % audience.organizations.len().max(1);
        let (before, after) = audience.organizations.split_at(start);
        let members = after.iter().chain(before).copied().filter(|id| *id != audience.station);
        let is_connected = |id: &_| self.transport.get_session(Link::Organization(*id)).is_some();
        members.filter(is_connected).take(count).collect()
    }

    /// Returns whether `peer` is now a member or the station of `realm`.
    pub fn is_current_receiver(&self, realm: &RealmId, peer: &OrganizationId) -> bool {
        self.topology.get_audience(realm).is_some_and(|audience| audience.contains(peer))
    }

    fn rebuild_audience(&self, realm: &RealmId) {
        // Held throughout, so that an older state never overwrites a newer one.
        let mut audiences = self.topology.audiences.lock();
        let Some(ledger) = self.ledgers.select_ledger(realm) else { return };
        let Some(RealmOrganizations { station, tenure_start, mut organizations }) =
            ledger.get_organizations(realm)
        else {
            return;
        };
        let mut indexes = IndexSet::default();
        organizations
            .retain(|id| self.register_peer(*id).map(|index| indexes.insert(index)).is_some());
        let station_index = self.topology.find_peer_index(&station);
        let audience = Audience { station, station_index, tenure_start, organizations, indexes };
        audiences.insert(*realm, Arc::new(audience));
    }
}
