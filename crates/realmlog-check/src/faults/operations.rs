//! Operator procedures under load, through the CLI: key rotation, transfer and station recovery.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use realmlog_client::Credential;
use realmlog_client::files::save_key;
use realmlog_protocol::Action;
use realmlog_testkit::{Node, partition_nodes, retry_until_ok};
use serde_json::Value;
use tokio::process::Command;
use tokio::time::sleep;

use super::{FaultInjector, FaultKind, Target};
use crate::deployment::LIVENESS_TIMEOUT;

/// How long the load continues between a backup and the loss of the station.
const BACKUP_AGE: Duration = Duration::from_secs(2);
/// The catch-up time of P4. A revocation that no peer has stored by then is reported as lost.
const NOTICE_TIMEOUT: Duration = Duration::from_secs(30);

fn format_root_key_name(organization_index: usize, generation: usize) -> String {
    format!("root-{organization_index}-{generation}.key")
}

impl FaultInjector<'_> {
    pub(super) fn save_root_keys(&self) -> Result<()> {
        fs::create_dir_all(self.get_scratch_path(""))?;
        for (index, organization) in self.api.organizations.iter().enumerate() {
            for (generation, key) in
                [organization.root_key(), organization.next_root_key()].into_iter().enumerate()
            {
                save_key(self.get_scratch_path(&format_root_key_name(index, generation)), key)?;
            }
        }
        Ok(())
    }

    /// Runs `realmlog station` in the scratch directory. `arguments` are separated by spaces.
    async fn run_station_command(&self, node: Option<&Node>, arguments: &str) -> Result<Value> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["--json", "station"]).args(arguments.split_whitespace());
        if let Some(node) = node {
            command.arg("--config").arg(node.directory());
        }
        command
            .current_dir(self.get_scratch_path(""))
            .env("REALMLOG_PASSPHRASE", "fault check passphrase");
        let output = command.kill_on_drop(true).output().await?;
        let text = [&output.stdout[..], &output.stderr].concat();
        ensure!(
            output.status.success(),
            "realmlog station {arguments}: {}",
            String::from_utf8_lossy(&text)
        );
        Ok(serde_json::from_slice(&output.stdout)?)
    }

    fn create_file_name(&self, prefix: &str) -> String {
        format!("{prefix}-{}", self.api.recorder.get_time())
    }

    /// Certifies a new station key and returns the name of its file.
    async fn certify_key(
        &mut self,
        target: &Target,
        node: &Node,
        rotates_root: bool,
    ) -> Result<String> {
        let (request, key) = (self.create_file_name("request"), self.create_file_name("key"));
        self.run_station_command(Some(node), &format!("request-key --output {request}")).await?;
        let index = target.organization_index;
        self.root_generations[index] += usize::from(rotates_root);
        let [root_key, next_root_key] =
            [0, 1].map(|offset| format_root_key_name(index, self.root_generations[index] + offset));
        let rotation =
            if rotates_root { format!("--rotate-root {next_root_key}") } else { String::new() };
        let arguments =
            format!("certify {request} --output {key} --root-key {root_key} {rotation}");
        self.run_station_command(None, &arguments).await?;
        Ok(key)
    }

    /// Half of the rotations happen while the other organizations cannot learn of them.
    pub(super) async fn rotate_key(
        &mut self,
        kind: FaultKind,
        target: &Target,
        rng: &mut StdRng,
    ) -> Result<String> {
        let (node, is_partitioned) = (&target.nodes[0], rng.random());
        if is_partitioned {
            partition_nodes(&target.nodes, &self.list_foreign_nodes(target)).await?;
        }
        let key = self.certify_key(target, node, kind == FaultKind::RootKeyRotation).await?;
        let output = self.run_station_command(Some(node), &format!("install-key {key}")).await?;
        Ok(format!("key_epoch {}, is_partitioned {is_partitioned}", output["key_epoch"]))
    }

    /// Returns once the old station has committed the transfer, so later faults hit the handover.
    pub(super) async fn transfer_realm(&self, rng: &mut StdRng) -> Result<String> {
        let realm = &self.workload.realms[rng.random_range(0..self.workload.realms.len())];
        let station = self.api.find_newest_head(realm.id).await?.station;
        let members = realm.plan.members.iter().map(|index| &self.api.organizations[*index]);
        let successor = members.filter(|member| member.id() != station).choose(rng);
        let successor = successor.context("the realm has one member organization")?;
        let leader = successor.wait_for_leader().await?;
        let arguments = format!(
            "accept-transfer {} --output {}",
            realm.id,
            self.create_file_name("acceptance")
        );
        let accept = || self.run_station_command(Some(&leader), &arguments);
        let mut acceptance = retry_until_ok(LIVENESS_TIMEOUT, accept).await?;
        let action = Action::RealmTransfer(serde_json::from_value(acceptance["transfer"].take())?);
        self.workload
            .require_commit(&realm.owner, self.workload.draft_event(realm, 0, action))
            .await?;
        Ok(format!("realm {} to {}", realm.id, successor.name()))
    }

    /// Destroys every disk of a station and recovers it from an older backup and its peers.
    ///
    /// Only what the backup or a peer holds can be recovered. So no grant is issued after the
    /// backup, and the peers have every commit and revocation before the disks are destroyed.
    pub(super) async fn restore_station(&mut self, target: &Target) -> Result<String> {
        let workload = self.workload;
        let intact_node =
            target.nodes.iter().find(|node| !self.damaged_nodes.contains_key(&node.to_string()));
        let (node, backup) =
            (intact_node.context("every node is damaged")?, self.create_file_name("backup"));
        let agent = workload.require_agent(target.organization_index).await?;
        let late_agent = workload.require_agent(target.organization_index).await?;
        let grant_guard = workload.grant_gate.write().await;
        let arguments = format!("backup {backup}");
        retry_until_ok(LIVENESS_TIMEOUT, || self.run_station_command(Some(node), &arguments))
            .await?;
        sleep(BACKUP_AGE).await;

        let load_guard = workload.load_gate.write().await;
        workload.require_stored_revocation(&agent).await?;
        workload.require_commits_from_all_members().await?;
        workload.wait_for_members().await?;
        self.revoke_while_idle(target, &late_agent).await?;
        let peers =
            self.api.organizations.iter().filter(|peer| peer.id() != target.organization.id());
        let peer_leaders = try_join_all(peers.map(|peer| peer.wait_for_leader())).await?;
        target.nodes.iter().try_for_each(|node| self.replace_disk(node, false))?;
        // What a peer's leader holds only in memory must not count.
        for leader in peer_leaders {
            self.kill_node(&leader)?;
            self.start_node(&leader)?;
        }
        drop((load_guard, grant_guard));

        self.run_station_command(Some(node), &format!("restore {backup}")).await?;
        for node in &target.nodes {
            self.start_node(node)?;
            retry_until_ok(LIVENESS_TIMEOUT, || node.get_status()).await?;
        }
        let key = self.certify_key(target, node, false).await?;
        self.run_station_command(Some(node), &format!("recover {key}")).await?;
        // Until all nodes vote again, one more lost disk could be the only one with the data.
        target.organization.start().await?;
        self.damaged_nodes
            .retain(|name, _| target.nodes.iter().all(|node| node.to_string() != *name));
        for revoked in [&agent, &late_agent] {
            workload
                .probe_nodes(revoked, self.api.list_node_indexes(target.organization_index))
                .await;
        }
        Ok(format!("from a backup of {node}"))
    }

    /// Revokes `agent` without asking any peer to store that, and without a later event that would
    /// carry it. Returns once a peer reports every revocation as stored.
    async fn revoke_while_idle(&self, target: &Target, agent: &Credential) -> Result<()> {
        self.workload.require_revocation(agent).await?;
        let check_peers = || async {
            let (mut total_count, mut max_peer_count) = (0, 0);
            for organization in &self.api.organizations {
                let status = organization.wait_for_leader().await?.get_status().await?.station;
                let read_count = |pointer| {
                    status
                        .pointer(pointer)
                        .and_then(Value::as_u64)
                        .with_context(|| format!("the station status has no {pointer}"))
                };
                let own_count = read_count("/checkpoint/revocation_count")?;
                total_count += own_count;
                if organization.id() != target.organization.id() {
                    max_peer_count =
                        max_peer_count.max(own_count + read_count("/foreign_revocation_count")?);
                }
            }
            ensure!(
                max_peer_count == total_count,
                "no peer has stored more than {max_peer_count} of {total_count} revocations"
            );
            Ok(())
        };
        if let Err(error) = retry_until_ok(NOTICE_TIMEOUT, check_peers).await {
            self.api.recorder.print_progress(&format!("{error:#}"));
        }
        Ok(())
    }
}
