//! The signed objects of the directory, and their verification.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{
    Domain, EvidenceId, KeyEpoch, KeyLineage, OrganizationId, Rejection, Signable, Signed,
    StationIdentity, VerifyingKey,
};
use serde::{Deserialize, Serialize};

use crate::error::DirectoryError;
use crate::link::NodeIndex;

const MAX_NAME_BYTES: usize = 63;
const MAX_ADDRESS_BYTES: usize = 300;
const MAX_NODES_PER_ORGANIZATION: usize = 16;
/// Set in the version of each membership that replaces an earlier one.
const REPLACEMENT_BITS: u64 = 0x3ff;

fn has_replacement_bits(version: u64) -> bool {
    version & REPLACEMENT_BITS == REPLACEMENT_BITS
}

/// The consortium's statement that an organization is a member under a name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ConsortiumMembership {
    pub organization: OrganizationId,
    /// Empty in a withdrawal.
    pub name: String,
    /// A higher version replaces a lower one, which renames, withdraws or readmits the organization.
    pub version: u64,
}

impl ConsortiumMembership {
    /// Returns the version for a statement from `min_version` on. It also tells whether the statement
    /// replaces an earlier one, since the format of release 0.3.0 has no field for that.
    pub fn select_version(min_version: u64, is_replacement: bool) -> u64 {
        match is_replacement {
            true => min_version | REPLACEMENT_BITS,
            false => min_version.saturating_add(u64::from(has_replacement_bits(min_version))),
        }
    }

    /// Returns whether the consortium may have admitted the organization before this statement.
    pub fn is_replacement(&self) -> bool {
        has_replacement_bits(self.version)
    }

    /// Returns whether this statement ends the membership.
    pub fn is_withdrawal(&self) -> bool {
        self.name.is_empty()
    }
}

impl Signable for ConsortiumMembership {
    const DOMAIN: Domain = Domain::DirectoryName;
}

/// The consortium's statement of a member's root. Keys of earlier roots are retired, and those of
/// other lineages conflict. A rotation that extends `lineage` needs no new statement.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ConsortiumRoot {
    pub organization: OrganizationId,
    /// The evidence ids of the genesis and each rotation, indexed by generation.
    pub lineage: Vec<EvidenceId>,
    /// A higher version replaces a lower one.
    pub version: u64,
}

impl ConsortiumRoot {
    /// Returns whether `lineage` begins with the genesis of `organization`.
    pub fn is_well_formed(&self) -> bool {
        self.lineage.first() == Some(&EvidenceId(self.organization.0))
    }

    /// Returns the lowest key of the root that this well-formed statement names.
    pub fn get_lineage(&self) -> KeyLineage<'_> {
        let key_epoch = KeyEpoch { root_generation: self.lineage.len() as u32 - 1, counter: 0 };
        KeyLineage { roots: &self.lineage, key_epoch }
    }
}

impl Signable for ConsortiumRoot {
    const DOMAIN: Domain = Domain::DirectoryRoot;
}

/// The consortium's statement of all its members, for the recovery under one station key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct MemberList {
    /// The certificate of the recovery's key. It shows that the list was signed after the loss.
    pub station_certificate: EvidenceId,
    pub organizations: Vec<OrganizationId>,
}

impl Signable for MemberList {
    const DOMAIN: Domain = Domain::MemberList;
}

/// Where one node listens.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct NodeAddress {
    pub index: NodeIndex,
    /// `host:port` for other nodes.
    pub peer_address: String,
    /// The base URL for clients.
    pub client_url: String,
}

/// An organization's own statement of its station identity and nodes, signed by the station key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AddressRecord {
    pub identity: StationIdentity,
    /// Orders the records of one key epoch.
    pub version: u64,
    /// In ascending order of index.
    pub nodes: Vec<NodeAddress>,
}

impl Signable for AddressRecord {
    const DOMAIN: Domain = Domain::DirectoryAddresses;
}

/// The station's statement that a TLS key belongs to one of its nodes.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct NodeKey {
    pub index: NodeIndex,
    /// The DER-encoded SubjectPublicKeyInfo.
    pub tls_key: Vec<u8>,
}

impl Signable for NodeKey {
    const DOMAIN: Domain = Domain::NodeKey;
}

/// Everything that the directory holds about one organization. It authenticates itself.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct DirectoryEntry {
    pub addresses: Signed<AddressRecord>,
    /// Absent until the organization has joined a consortium.
    pub membership: Option<Signed<ConsortiumMembership>>,
}

/// A verified [`DirectoryEntry`].
#[derive(Clone, Debug)]
pub struct OrganizationRecord {
    pub id: OrganizationId,
    pub name: Option<String>,
    /// The evidence ids of the genesis and each rotation, indexed by generation.
    pub roots: Vec<EvidenceId>,
    pub key_epoch: KeyEpoch,
    pub station_key: VerifyingKey,
    pub nodes: Vec<NodeAddress>,
    pub entry: DirectoryEntry,
}

impl OrganizationRecord {
    pub fn get_lineage(&self) -> KeyLineage<'_> {
        KeyLineage { roots: &self.roots, key_epoch: self.key_epoch }
    }

    /// Returns whether the consortium has ended the organization's membership.
    pub fn is_withdrawn(&self) -> bool {
        self.entry.membership.as_ref().is_some_and(|membership| membership.is_withdrawal())
    }
}

impl DirectoryEntry {
    /// Checks every signature. A membership that `consortium_key` did not sign is left out.
    pub fn verify(
        mut self,
        consortium_key: Option<&VerifyingKey>,
    ) -> Result<OrganizationRecord, DirectoryError> {
        let addresses = &self.addresses.content;
        check_nodes(&addresses.nodes)?;
        let convert_error = |error: Rejection| DirectoryError::InvalidIdentity(error.to_string());
        let root = addresses.identity.verify_root().map_err(convert_error)?;
        let station =
            root.verify_certificate(&addresses.identity.certificate).map_err(convert_error)?;
        let id = station.organization;
        if !self.addresses.is_signed_by(&station.station_key) {
            return Err(DirectoryError::InvalidAddressSignature(id));
        }
        self.membership = self.membership.filter(|membership| {
            membership.content.organization == id
                && (membership.is_withdrawal() || check_organization_name(&membership.name).is_ok())
                && consortium_key.is_some_and(|key| membership.is_signed_by(key))
        });
        let admission = self.membership.as_ref().filter(|membership| !membership.is_withdrawal());
        Ok(OrganizationRecord {
            id,
            name: admission.map(|membership| membership.content.name.clone()),
            roots: root.lineage.to_vec(),
            key_epoch: station.key_epoch,
            station_key: station.station_key,
            nodes: addresses.nodes.clone(),
            entry: self,
        })
    }
}

/// Checks that `name` is safe in terminals, file names and `person@organization` identities.
pub fn check_organization_name(name: &str) -> Result<(), DirectoryError> {
    let is_valid = name.len() <= MAX_NAME_BYTES
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'.'));
    is_valid.then_some(()).ok_or_else(|| DirectoryError::InvalidName(name.to_owned()))
}

fn check_nodes(nodes: &[NodeAddress]) -> Result<(), DirectoryError> {
    let fail = |message| Err(DirectoryError::InvalidAddresses(message));
    if nodes.len() > MAX_NODES_PER_ORGANIZATION {
        return fail(format!("{} nodes; the limit is {MAX_NODES_PER_ORGANIZATION}", nodes.len()));
    }
    if !nodes.is_sorted_by(|left, right| left.index < right.index) {
        return fail("node indexes are not strictly ascending".to_owned());
    }
    for address in nodes.iter().flat_map(|node| [&node.peer_address, &node.client_url]) {
        if address.len() > MAX_ADDRESS_BYTES || !address.bytes().all(|byte| byte.is_ascii_graphic())
        {
            return fail(format!(
                "address {address:?} is not at most {MAX_ADDRESS_BYTES} printable ASCII characters"
            ));
        }
    }
    Ok(())
}
