//! Rotation of station and root keys.

use std::fs;
use std::sync::Arc;

use anyhow::{Context, Result};
use realmlog_client::files::{read_json_file, save_key};
use realmlog_testkit::Node;
use serde_json::Value;

use super::Operator;
use crate::faults::Target;

fn format_root_key_name(organization_index: usize, generation: usize) -> String {
    format!("root-{organization_index}-{generation}.key")
}

impl Operator<'_> {
    pub fn save_root_keys(&self) -> Result<()> {
        fs::create_dir_all(&self.directory)?;
        for (index, organization) in self.workload.api.organizations.iter().enumerate() {
            let keys = [organization.root_key(), organization.next_root_key()];
            for (generation, key) in keys.into_iter().enumerate() {
                save_key(self.directory.join(format_root_key_name(index, generation)), key)?;
            }
        }
        Ok(())
    }

    /// Certifies a new station key, from a request of one of `nodes`, under the root of
    /// `generation`. Returns the name of its file.
    pub(super) async fn certify_key(
        &self,
        organization_index: usize,
        nodes: &[Arc<Node>],
        generation: usize,
        rotates_root: bool,
    ) -> Result<String> {
        let (request, key) = (self.create_file_name("request"), self.create_file_name("key"));
        self.retry_command(nodes, &format!("station request-key --output {request}")).await?;
        let [root_key, next_root_key] =
            [0, 1].map(|offset| format_root_key_name(organization_index, generation + offset));
        let rotation =
            if rotates_root { format!("--rotate-root {next_root_key}") } else { String::new() };
        let arguments =
            format!("station certify {request} --output {key} --root-key {root_key} {rotation}");
        self.run_command(None, &arguments).await?;
        Ok(key)
    }

    /// Signs the consortium's member list for the key in the file `key`. Returns the name of its file.
    pub(super) async fn sign_members(&self, key: &str) -> Result<String> {
        let key: Value = read_json_file(&self.directory.join(key))?;
        let id = key["certificate_id"].as_str().context("the key file has no certificate_id")?;
        let members = self.create_file_name("members");
        self.run_command(None, &format!("consortium sign-members {id} --output {members}")).await?;
        Ok(members)
    }

    pub(super) async fn rotate_key(&self, target: &Target, rotates_root: bool) -> Result<()> {
        let index = target.organization_index;
        let mut generation = self.root_generations[index].lock().await;
        *generation += usize::from(rotates_root);
        let key = self.certify_key(index, &target.nodes, *generation, rotates_root).await?;
        self.retry_command(&target.nodes, &format!("station install-key {key}")).await.map(drop)
    }
}
