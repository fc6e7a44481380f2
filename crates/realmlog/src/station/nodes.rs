//! Reaches every node of an organization from one of them.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use realmlog_protocol::{ErrorCode, Rejection};
use realmlog_server::config::NodeConfig;
use realmlog_server::operator::{OperatorClient, StationStatus};
use realmlog_testkit::retry_until_ok;
use realmlog_transport::{NodeAddress, NodeIndex};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::certification::CertifiedKey;

const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(30);
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub async fn get_station_status(node: &OperatorClient) -> Result<StationStatus> {
    node.get("/operator/station/status").await
}

/// Sends an idempotent request that `node` passes to its leader. Repeats it during an election or a stall.
pub async fn post_to_leader(
    node: &OperatorClient,
    path: &str,
    body: &impl Serialize,
) -> Result<()> {
    use ErrorCode::{AuthorityUnavailable, StationUnavailable};
    let deadline = Instant::now() + ACTIVATION_TIMEOUT;
    loop {
        let result = node.post::<()>(path, body).await;
        let code = result.as_ref().err().and_then(|it| Some(it.downcast_ref::<Rejection>()?.code));
        if !matches!(code, Some(AuthorityUnavailable | StationUnavailable))
            || Instant::now() >= deadline
        {
            return result;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns whether the station may have lost data, and signs nothing until `station recover`.
/// Returns `None` while the node has neither a leader nor the reports of its siblings.
pub async fn is_recovery_needed(node: &OperatorClient) -> Result<Option<bool>> {
    let consensus = node.get_status().await?.consensus;
    let is_needed = consensus.needs_forced_recovery || get_station_status(node).await?.is_halted;
    Ok((is_needed || consensus.health.leader.is_some()).then_some(is_needed))
}

/// All nodes of a station, each with its status at the time of connection. The leader is last.
pub struct StationNodes(Vec<(NodeIndex, OperatorClient, StationStatus)>);

impl StationNodes {
    /// Fails unless every node answers.
    pub async fn connect(config: &NodeConfig) -> Result<Self> {
        let local_node = OperatorClient::from_config(config)?;
        let addresses = local_node.get_status().await?.nodes;
        Self::connect_to_addresses(config, local_node, addresses).await
    }

    /// Like [`Self::connect`], without the nodes that have left the Raft group after an interrupted
    /// installation. The directory lists those until the leader has the new key.
    ///
    /// If the directory already has the epoch of `key` and there is no leader, a minority may be
    /// unreachable, since the others cannot remove it without `key`. Also returns that minority.
    pub async fn connect_for_installation(
        config: &NodeConfig,
        key: &CertifiedKey,
    ) -> Result<(Self, Vec<NodeIndex>)> {
        let local_node = OperatorClient::from_config(config)?;
        let installed_epoch = get_station_status(&local_node).await?.installed_key_epoch;
        let mut status = local_node.get_status().await?;
        if status.is_ready && installed_epoch < status.key_epoch {
            status.nodes.retain(|address| status.consensus.has_member(address.index));
        }
        let mut skipped_indexes = Vec::new();
        if installed_epoch < status.key_epoch
            && key.get_key_epoch() == status.key_epoch
            && status.consensus.health.leader.is_none()
            && status.consensus.has_member(config.node_index)
            && !status.consensus.needs_forced_recovery
        {
            for address in status.nodes.iter().filter(|node| node.index != config.node_index) {
                let client = OperatorClient::for_sibling(config, &address.client_url)?;
                if get_station_status(&client).await.is_err() {
                    skipped_indexes.push(address.index);
                }
            }
            if 2 * skipped_indexes.len() >= status.nodes.len() {
                skipped_indexes.clear();
            }
            status.nodes.retain(|address| !skipped_indexes.contains(&address.index));
        }
        Ok((Self::connect_to_addresses(config, local_node, status.nodes).await?, skipped_indexes))
    }

    async fn connect_to_addresses(
        config: &NodeConfig,
        local_node: OperatorClient,
        addresses: Vec<NodeAddress>,
    ) -> Result<Self> {
        let mut nodes = Vec::new();
        for address in addresses {
            let client = match address.index == config.node_index {
                true => local_node.clone(),
                false => OperatorClient::for_sibling(config, &address.client_url)?,
            };
            let status = get_station_status(&client).await;
            let status = status.with_context(|| {
                format!("node {} must be running, or be removed first", address.index)
            })?;
            nodes.push((address.index, client, status));
        }
        ensure!(!nodes.is_empty(), "the directory lists no node of this organization");
        nodes.sort_by_key(|(_, _, status)| status.is_leader);
        Ok(Self(nodes))
    }

    /// Waits until a node leads or none can be elected, and updates each status. Until then a node
    /// that has restarted reports the state of its last checkpoint.
    pub async fn wait_for_election(&mut self) -> Result<()> {
        let deadline = Instant::now() + ACTIVATION_TIMEOUT;
        while !self.get_primary_node().1.is_leader {
            let mut is_leader_expected = false;
            for (_, client, status) in &mut self.0 {
                let consensus = client.get_status().await?.consensus;
                is_leader_expected |=
                    consensus.is_election_pending || consensus.health.leader.is_some();
                *status = get_station_status(client).await?;
            }
            self.0.sort_by_key(|(_, _, status)| status.is_leader);
            if !is_leader_expected {
                break;
            }
            ensure!(
                Instant::now() < deadline,
                "the station is still starting or electing a leader after {ACTIVATION_TIMEOUT:?}; repeat the command, or restart the nodes with --restored"
            );
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns the leader or, without one, any node.
    pub fn get_primary_node(&self) -> (&OperatorClient, &StationStatus) {
        let (_, client, status) = &self.0[self.0.len() - 1];
        (client, status)
    }

    /// Returns the status of the node that leads now or, without one, of any node.
    pub async fn get_leader_status(&self) -> Result<StationStatus> {
        for (_, client, _) in self.0.iter().rev() {
            if let Ok(status @ StationStatus { is_leader: true, .. }) =
                get_station_status(client).await
            {
                return Ok(status);
            }
        }
        get_station_status(self.get_primary_node().0).await
    }

    /// Fails if a node runs release 0.3.0, whose recovery can reuse the cursor of a lost commit.
    pub fn check_recovery_support(&self) -> Result<()> {
        for (index, _, status) in &self.0 {
            ensure!(
                status.max_machine_version.is_some(),
                "node {index} runs version 0.3.0; upgrade every node before `station recover`"
            );
        }
        Ok(())
    }

    pub async fn check_key(&self, key: &CertifiedKey) -> Result<()> {
        self.post_key("/operator/station/key-check", key).await
    }

    /// The leader gets the key last, because it then commits it and disconnects nodes without it.
    pub async fn distribute_key(&self, key: &CertifiedKey) -> Result<()> {
        self.post_key("/operator/station/key", key).await
    }

    async fn post_key(&self, path: &str, key: &CertifiedKey) -> Result<()> {
        for (index, client, _) in &self.0 {
            client
                .post::<()>(path, &key.station)
                .await
                .with_context(|| format!("node {index} did not accept the key"))?;
        }
        Ok(())
    }

    pub async fn wait_until_key_is_current(&self, key: &CertifiedKey) -> Result<()> {
        let key_epoch = key.get_key_epoch();
        let check_nodes = || async {
            for (index, client, _) in &self.0 {
                ensure!(
                    get_station_status(client).await?.key_epoch == Some(key_epoch),
                    "node {index} has not committed key epoch {key_epoch}; see its log"
                );
            }
            Ok(())
        };
        retry_until_ok(ACTIVATION_TIMEOUT, check_nodes).await
    }

    pub async fn submit_resumes(&self, key: &CertifiedKey) -> Result<()> {
        for resume in &key.resumes {
            let result =
                self.get_primary_node().0.post::<()>("/operator/station/resume", resume).await;
            result.with_context(|| format!("cannot resume realm {}", resume.realm))?;
        }
        Ok(())
    }
}
