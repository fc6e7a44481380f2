//! The node's copy of the consortium directory: the newest verified entry of each organization.

mod keys;
mod observed_epochs;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{RwLock, RwLockWriteGuard};
use realmlog_crypto::{Hash, PublicKey, VerifyingKey, sha256};
use realmlog_protocol::{KeyEpoch, KeyStanding, OrganizationId, Signed, encode};
use tokio::sync::watch;

use self::observed_epochs::ObservedEpochs;
use crate::error::DirectoryError;
use crate::link::NodeId;
use crate::records::{ConsortiumRoot, DirectoryEntry, NodeAddress, OrganizationRecord};

const MAX_ORGANIZATIONS: usize = 16_384;

/// The organizations that this node knows, its own included.
pub struct Directory {
    own_organization: OrganizationId,
    consortium_key: Option<VerifyingKey>,
    state: RwLock<DirectoryState>,
    change_count: watch::Sender<u64>,
    /// The highest key epoch of the own organization that a refusing peer has proved.
    pub(crate) shown_own_epoch: watch::Sender<KeyEpoch>,
}

struct DirectoryState {
    own_organization: OrganizationId,
    records: BTreeMap<OrganizationId, Arc<OrganizationRecord>>,
    confirmed_roots: BTreeMap<OrganizationId, Signed<ConsortiumRoot>>,
    observed_epochs: ObservedEpochs,
    digest: OnceLock<Hash>,
}

/// The versions of an entry's two independently signed parts.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct EntryVersion {
    /// Key epoch, version, and signature bytes that order two records of one version.
    addresses: (KeyEpoch, u64, [u8; 8]),
    membership: Option<u64>,
}

impl EntryVersion {
    pub fn from_record(record: &OrganizationRecord) -> Self {
        let DirectoryEntry { addresses, membership } = &record.entry;
        let signature_prefix = std::array::from_fn(|index| addresses.signature.0[index]);
        Self {
            addresses: (record.key_epoch, addresses.content.version, signature_prefix),
            membership: membership.as_ref().map(|membership| membership.content.version),
        }
    }

    pub fn has_newer_part_than(&self, other: &Self) -> bool {
        self.addresses > other.addresses || self.membership > other.membership
    }
}

impl Directory {
    pub(crate) fn new(
        own_record: OrganizationRecord,
        consortium_key: Option<VerifyingKey>,
    ) -> Self {
        let own_organization = own_record.id;
        let records = BTreeMap::from([(own_organization, Arc::new(own_record))]);
        let state = RwLock::new(DirectoryState {
            own_organization,
            records,
            confirmed_roots: BTreeMap::new(),
            observed_epochs: ObservedEpochs::default(),
            digest: OnceLock::new(),
        });
        Self {
            own_organization,
            consortium_key,
            state,
            change_count: watch::Sender::new(0),
            shown_own_epoch: watch::Sender::default(),
        }
    }

    /// The pinned key that signs memberships.
    pub fn consortium_key(&self) -> Option<PublicKey> {
        self.consortium_key.as_ref().map(VerifyingKey::public_key)
    }

    pub fn get_organization(&self, id: &OrganizationId) -> Option<Arc<OrganizationRecord>> {
        self.state.read().records.get(id).cloned()
    }

    pub fn get_own_organization(&self) -> Arc<OrganizationRecord> {
        self.state.read().records[&self.own_organization].clone()
    }

    /// Returns the organization to which the consortium most recently gave `name`.
    pub fn find_by_name(&self, name: &str) -> Option<Arc<OrganizationRecord>> {
        let state = self.state.read();
        let matches = state.records.values().filter(|record| record.name.as_deref() == Some(name));
        matches.max_by_key(|record| EntryVersion::from_record(record).membership).cloned()
    }

    /// Returns whether the consortium has ended the membership of another organization `id`.
    pub fn is_peer_withdrawn(&self, id: &OrganizationId) -> bool {
        *id != self.own_organization
            && self.state.read().records.get(id).is_some_and(|record| record.is_withdrawn())
    }

    /// Lists the own organization and the consortium's members, in ascending order of id.
    pub fn list_organizations(&self) -> Vec<Arc<OrganizationRecord>> {
        let mut records = self.list_records();
        records.retain(|record| record.id == self.own_organization || !record.is_withdrawn());
        records
    }

    /// Like [`Self::list_organizations`], with the withdrawn organizations too.
    pub fn list_records(&self) -> Vec<Arc<OrganizationRecord>> {
        self.state.read().records.values().cloned().collect()
    }

    pub fn list_nodes(&self, id: &OrganizationId) -> Vec<NodeId> {
        let Some(record) = self.get_organization(id) else { return Vec::new() };
        record.nodes.iter().map(|node| NodeId { organization: *id, index: node.index }).collect()
    }

    pub fn get_address(&self, node: NodeId) -> Option<NodeAddress> {
        let record = self.get_organization(&node.organization)?;
        record.nodes.iter().find(|address| address.index == node.index).cloned()
    }

    /// Subscribes to a count that grows with every update.
    pub fn subscribe(&self) -> watch::Receiver<u64> {
        self.change_count.subscribe()
    }

    /// Verifies `entry` and keeps whichever of its parts are newer than the stored ones.
    pub fn insert_entry(&self, entry: DirectoryEntry) -> Result<(), DirectoryError> {
        self.merge_record(self.verify_entry(entry)?)
    }

    /// Verifies the entry of a consortium member or of the own organization.
    pub(crate) fn verify_entry(
        &self,
        entry: DirectoryEntry,
    ) -> Result<Arc<OrganizationRecord>, DirectoryError> {
        let claimed_id =
            entry.membership.as_ref().map(|membership| membership.content.organization);
        let stored = self.get_organization(&claimed_id.unwrap_or(self.own_organization));
        if let Some(stored) = stored.filter(|stored| stored.entry == entry) {
            return Ok(stored);
        }
        let record = entry.verify(self.consortium_key.as_ref())?;
        if record.entry.membership.is_none() && record.id != self.own_organization {
            return Err(DirectoryError::NotAMember(record.id));
        }
        Ok(Arc::new(record))
    }

    pub(crate) fn merge_record(
        &self,
        record: Arc<OrganizationRecord>,
    ) -> Result<(), DirectoryError> {
        let mut state = self.state.write();
        let merged = match state.records.get(&record.id) {
            Some(stored) => match state.combine_newer_parts(stored, &record) {
                Some(merged) => Arc::new(merged),
                None => return Ok(()),
            },
            None if state.records.len() >= MAX_ORGANIZATIONS => {
                return Err(DirectoryError::Full(MAX_ORGANIZATIONS));
            }
            None => record,
        };
        state.records.insert(merged.id, merged);
        self.publish_change(state);
        Ok(())
    }

    fn publish_change(&self, mut state: RwLockWriteGuard<'_, DirectoryState>) {
        state.digest.take();
        drop(state);
        self.change_count.send_modify(|count| *count += 1);
    }

    pub(crate) fn list_versions(&self) -> BTreeMap<OrganizationId, EntryVersion> {
        self.state.read().list_versions()
    }

    /// Returns a hash that is equal on two nodes when neither has anything new for the other.
    pub(crate) fn compute_digest(&self) -> Hash {
        let state = self.state.read();
        *state.digest.get_or_init(|| {
            let mut bytes = encode(&state.list_versions());
            // Without statements, the digest equals that of a build that does not know them.
            for statement in state.confirmed_roots.values() {
                bytes.extend(encode(&(statement.organization, statement.version)));
            }
            sha256(&bytes)
        })
    }
}

impl DirectoryState {
    fn list_versions(&self) -> BTreeMap<OrganizationId, EntryVersion> {
        self.records.iter().map(|(id, record)| (*id, self.get_version(record))).collect()
    }

    /// Addresses that the consortium has overruled rank below all others.
    fn get_version(&self, record: &OrganizationRecord) -> EntryVersion {
        let version = EntryVersion::from_record(record);
        match self.is_overruled(record) {
            true => EntryVersion { addresses: Default::default(), ..version },
            false => version,
        }
    }

    /// Returns the newer addresses with the newer membership, unless `stored` has both.
    fn combine_newer_parts(
        &self,
        stored: &OrganizationRecord,
        received: &OrganizationRecord,
    ) -> Option<OrganizationRecord> {
        let (old, new) = (self.get_version(stored), self.get_version(received));
        // A sibling that was down signs its outdated list with a new key. This node keeps the later
        // list, which outranks that one everywhere once this node has the key too.
        let is_outdated = stored.id == self.own_organization && new.addresses.1 < old.addresses.1;
        let has_newer_addresses = new.addresses > old.addresses
            && !is_outdated
            && self.judge_key(received.get_lineage()) == KeyStanding::Current;
        if !has_newer_addresses && new.membership <= old.membership {
            return None;
        }
        let mut merged = if has_newer_addresses { received } else { stored }.clone();
        let membership_source = if new.membership > old.membership { received } else { stored };
        merged.name.clone_from(&membership_source.name);
        merged.entry.membership.clone_from(&membership_source.entry.membership);
        Some(merged)
    }
}
