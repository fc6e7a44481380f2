//! Shrinking and growing a station, and replacing a lost server.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::rngs::StdRng;
use realmlog_testkit::{ListenAddresses, Node};
use tokio::time::{Instant, sleep};

use super::Procedure;
use super::operator::read_output;
use crate::faults::disks::Damage;
use crate::faults::{FaultInjector, FaultKind, Schedule, Target, select_within_minority};
use crate::history::{Record, VoterReport};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl<'a> FaultInjector<'a> {
    /// A smaller station tolerates less, so one with a damaged disk or a wrong clock gets a
    /// replacement instead. While a station recovers from its peers, none of them changes.
    pub(super) fn plan_membership_change(
        &mut self,
        kind: FaultKind,
        target: Target,
        rng: &mut StdRng,
    ) -> Option<Procedure<'a>> {
        if !self.protected_nodes.is_empty() {
            return None;
        }
        let is_intact = target.nodes.iter().map(|node| node.to_string()).all(|name| {
            !self.damaged_nodes.contains_key(&name) && !self.skewed_nodes.contains(&name)
        });
        if kind == FaultKind::StationResize && is_intact {
            self.fragile_organizations.insert(target.organization_index);
            let (node_count, hold_ms) = (rng.random_range(1..=2), rng.random_range(500..4_000));
            return Some(Procedure::Resize { target, node_count, hold_ms });
        }
        let node = select_within_minority(&target, |name| self.damaged_nodes.contains_key(name));
        self.damaged_nodes.insert(node.to_string(), Damage::Evident);
        Some(Procedure::Replacement { node: node.clone(), target })
    }
}

impl Schedule<'_> {
    /// The removed nodes keep running for `hold_ms`. They then join under their old indexes, because
    /// a new node gets the index after the last.
    pub(super) async fn resize_station(
        &self,
        target: &Target,
        node_count: usize,
        hold_ms: u64,
    ) -> Result<()> {
        let _guard = self.operator.root_generations[target.organization_index].lock().await;
        let (kept_nodes, removed_nodes) =
            target.organization.nodes().split_at(target.nodes.len() - node_count);
        // The list of nodes spreads by gossip, so only one node changes it.
        let operator_node = &kept_nodes[0];
        for node in removed_nodes.iter().rev() {
            self.operator.retry_step(|| self.remove_node(operator_node, node)).await?;
        }
        self.record_voters(kept_nodes, removed_nodes, Duration::from_millis(hold_ms)).await?;
        for node in removed_nodes {
            self.injector.lock().await.reserve_node(node)?;
        }
        for node in removed_nodes {
            self.join_node(operator_node, node).await?;
        }
        Ok(())
    }

    pub(super) async fn replace_node(&self, target: &Target, node: &Node) -> Result<()> {
        let _guard = self.operator.root_generations[target.organization_index].lock().await;
        let inviter = target.nodes.iter().find(|other| other.id() != node.id());
        self.injector.lock().await.reserve_node(node)?;
        self.join_node(inviter.context("the station has one node")?, node).await
    }

    /// An earlier attempt can have succeeded without an answer.
    async fn remove_node(&self, operator_node: &Node, node: &Node) -> Result<()> {
        if is_listed(operator_node, node).await? {
            let arguments = format!("node remove {}", node.id().index);
            self.operator.run_command(Some(operator_node), &arguments).await?;
        }
        Ok(())
    }

    async fn record_voters(
        &self,
        kept_nodes: &[Arc<Node>],
        removed_nodes: &[Arc<Node>],
        duration: Duration,
    ) -> Result<()> {
        let (deadline, mut statuses) = (Instant::now() + duration, Vec::new());
        while Instant::now() < deadline {
            for node in kept_nodes {
                statuses.extend(node.get_status().await.map(|status| status.consensus));
            }
            sleep(POLL_INTERVAL).await;
        }
        // A replica that is still loading its log knows no member.
        statuses.retain(|status| !status.members.is_empty());
        for node in removed_nodes {
            let reports = statuses.iter().map(|status| VoterReport {
                is_voter: (status.members.iter())
                    .any(|member| member.node_index == node.id().index && member.is_voter),
                applied_index: status.applied_index,
                last_log_index: status.last_log_index,
            });
            let (node, reports) = (self.workload.api.find_node_index(node)?, reports.collect());
            self.workload.api.recorder.add_record(Record::NodeRemoval { node, reports });
        }
        Ok(())
    }

    /// Erases the reserved `node`, joins it again at its addresses, and waits until it votes.
    async fn join_node(&self, inviter: &Node, node: &Node) -> Result<()> {
        let config_path = node.directory().join("node.toml");
        let config = fs::read(&config_path)?;
        self.operator.retry_step(|| self.redeem_invitation(inviter, node)).await?;
        fs::write(&config_path, config)?;
        self.injector.lock().await.release_node(node)?;
        self.operator.wait_until_ready(node).await
    }

    async fn redeem_invitation(&self, inviter: &Node, node: &Node) -> Result<()> {
        let (operator, index) = (&self.operator, node.id().index);
        node.wipe_disk()?;
        if node.directory().join("node.toml").exists() {
            fs::remove_dir_all(node.directory().join("identity"))?;
            fs::remove_file(node.directory().join("node.toml"))?;
        }
        let mut arguments = format!("node invite --replace {index}");
        if !is_listed(inviter, node).await? {
            // A failed attempt can leave a learner, after which the next one gets a higher index.
            let status = inviter.get_status().await?;
            let members = status.consensus.members.iter().map(|member| member.node_index);
            let indexes = members.chain(status.nodes.iter().map(|address| address.index));
            for other in indexes.filter(|other| *other >= index).collect::<BTreeSet<_>>() {
                operator.run_command(Some(inviter), &format!("node remove {other}")).await?;
            }
            arguments = "node invite".to_owned();
        }
        let invitation = operator.run_command(Some(inviter), &arguments).await?;
        let token = invitation["token"].as_str().context("the invitation has no token")?;
        let ListenAddresses { peer, client } = node.listen_addresses();
        let (host, peer_port, client_port) = (peer.ip(), peer.port(), client.port());
        let mut command = operator.build_command(&format!(
            "node join --host {host} --peer-port {peer_port} --client-port {client_port}"
        ))?;
        command.arg("--node-directory").arg(node.directory()).env("REALMLOG_JOIN_TOKEN", token);
        let joined_index = read_output(command).await?["node_index"].take();
        ensure!(joined_index == index, "{node} joined with index {joined_index}");
        Ok(())
    }
}

/// Returns whether the directory of `observer` has `node`.
async fn is_listed(observer: &Node, node: &Node) -> Result<bool> {
    Ok(observer.get_status().await?.nodes.iter().any(|address| address.index == node.id().index))
}
