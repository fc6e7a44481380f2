//! Enables a `rules_version`, or a version of the state machine, once every replica runs a build
//! that supports it.

use std::sync::Arc;

use bytes::Bytes;
use realmlog_protocol::{Domain, Hash, Rejection, decode, encode, reject, require};
use realmlog_transport::{Channel, Frame, Link, Priority, Session};

use crate::errors::convert_ledger_error;
use crate::machine::{Command, GroupedEntries, Proposal, RecordKey, StationState};
use crate::node::Node;

/// An empty request to a sibling, which answers with its highest version as a `u32`.
const RULES_VERSION_CHANNEL: Channel = Channel::new(20, Priority::Normal);
/// The same for the state machine.
const MACHINE_VERSION_CHANNEL: Channel = Channel::new(23, Priority::Normal);

pub(super) fn register_version_handlers(node: &Node) {
    for (channel, version) in [
        (RULES_VERSION_CHANNEL, node.config.max_rules_version),
        (MACHINE_VERSION_CHANNEL, node.config.max_machine_version),
    ] {
        let response = encode(&version);
        let handle_frames = move |_: &Session, frames: Vec<Frame>| {
            frames
                .into_iter()
                .filter_map(|frame| frame.responder)
                .for_each(|responder| responder.respond(&response));
        };
        node.transport.register_internal(channel, Arc::new(handle_frames));
    }
}

/// Returns the lowest of `own_version` and the versions that the other replicas report on `channel`.
async fn find_common_version(
    node: &Node,
    channel: Channel,
    own_version: u32,
) -> Result<u32, Rejection> {
    let status = node.consensus.get_status();
    let mut common_version = own_version;
    for index in status
        .members
        .iter()
        .map(|member| member.node_index)
        .filter(|index| *index != status.node_index)
    {
        let response = node
            .transport
            .call(Link::Sibling(index), channel, &[], node.config.request_timeout)
            .await;
        let response = response.map_err(|error| {
            reject!(StationUnavailable, "node {index} did not report its version: {error}")
        })?;
        common_version = common_version.min(decode(&response)?);
    }
    Ok(common_version)
}

pub(super) async fn enable_machine_version(node: Arc<Node>) -> Result<(), Rejection> {
    let version = StationState::LATEST_VERSION;
    if !node.is_leader() {
        return Ok(());
    }
    if !node.has_base_machine_version()? || node.read_archive_secret().is_err() {
        node.enable_base_machine_version().await?;
    }
    if node.has_machine_version(version)? {
        return Ok(());
    }
    let own_version = node.config.max_machine_version;
    let common_version = find_common_version(&node, MACHINE_VERSION_CHANNEL, own_version).await?;
    if !node.has_machine_version(common_version)? {
        node.enable_machine_versions(common_version).await?;
    }
    require!(
        common_version >= version,
        UpgradeRequired,
        "a replica supports only machine version {common_version}, so {version} stays disabled"
    );
    Ok(())
}

impl Node {
    pub fn has_machine_version(&self, version: u32) -> Result<bool, Rejection> {
        let result = self.read_state().has_machine_version(&self.ledgers.governed, version);
        result.map_err(convert_ledger_error)
    }

    /// Returns the version that needs no sibling's answer, because the transport refuses every
    /// release without it. The leader enables it before it proposes anything else.
    fn get_base_machine_version(&self) -> u32 {
        StationState::INTEGRITY_VERSION.min(self.config.max_machine_version)
    }

    pub fn has_base_machine_version(&self) -> Result<bool, Rejection> {
        self.has_machine_version(self.get_base_machine_version())
    }

    pub async fn enable_base_machine_version(&self) -> Result<(), Rejection> {
        self.enable_machine_versions(self.get_base_machine_version()).await
    }

    /// Enables all versions through `last_version`. Existing records keep their values.
    async fn enable_machine_versions(&self, last_version: u32) -> Result<(), Rejection> {
        let keys = (1..=last_version).map(RecordKey::MachineVersion);
        let mut records = Vec::from_iter(keys.map(|key| (key, Bytes::new())));
        // Every backup needs it, also one from before the station has an archive.
        records.push((RecordKey::ArchiveSecret, encode(&Hash(rand::random())).into()));
        if last_version >= StationState::RELEASE_0_4_VERSION {
            // A recovery from a backup without this record stores the same value again.
            let seed = Domain::Enrolment.hash(&("address key seed", self.read_archive_secret()?));
            records.push((RecordKey::AddressKeySeed, encode(&seed).into()));
        }
        let payload = Proposal::from(Command::PutRecords(records)).encode_with_entries(&[]);
        // A station with a full disk needs the version that archives.
        let priority = realmlog_consensus::Priority::High;
        self.propose(payload, GroupedEntries::default(), priority).await.map(drop)
    }
}

pub(super) async fn enable_rules_version(node: Arc<Node>) -> Result<(), Rejection> {
    let (own_version, enabled_version) =
        (node.config.max_rules_version, node.read_state().rules_version);
    if !node.is_leader() || own_version <= enabled_version {
        return Ok(());
    }
    let common_version = find_common_version(&node, RULES_VERSION_CHANNEL, own_version).await?;
    if common_version > enabled_version {
        node.replicate_command(
            Command::EnableRulesVersion(common_version),
            realmlog_consensus::Priority::Normal,
        )
        .await?;
    }
    require!(
        common_version == own_version,
        UpgradeRequired,
        "a replica supports only rules_version {common_version}, so {own_version} stays disabled"
    );
    Ok(())
}
