//! The options that describe a write policy.

use anyhow::Result;
use clap::Args;
use realmlog_client::Client;
use realmlog_protocol::WritePolicy;
use realmlog_tools::policies::PolicyInput;

#[derive(Args)]
#[group(id = "policy")]
pub struct PolicyOptions {
    /// Only this PERSON, PERSON_ID@ORGANIZATION or @ORGANIZATION may write the record; repeat it for several
    #[arg(long = "writer", value_name = "WRITER")]
    writers: Vec<String>,
    /// Only persons themselves may write the record
    #[arg(long)]
    no_agents: bool,
    /// Nobody may change or delete the record once it exists
    #[arg(long)]
    immutable: bool,
}

impl PolicyOptions {
    /// Returns `None` without any option.
    pub async fn resolve_policy(self, client: &Client) -> Result<Option<WritePolicy>> {
        let writers = Some(self.writers).filter(|writers| !writers.is_empty());
        let input =
            PolicyInput { writers, excludes_agents: self.no_agents, is_immutable: self.immutable };
        Ok(Some(input.resolve_policy(client).await?)
            .filter(|policy| *policy != WritePolicy::default()))
    }
}
