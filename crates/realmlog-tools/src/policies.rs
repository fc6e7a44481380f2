//! Write policies as commands and tools take and show them.

use anyhow::Result;
use realmlog_client::Client;
use realmlog_protocol::{PolicyWriter, Selection, WritePolicy};
use schemars::JsonSchema;
use serde::Deserialize;

use crate::results::shorten_id;

#[derive(Clone, Default, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, default)]
#[schemars(inline)]
pub struct PolicyInput {
    /// Each is PERSON, PERSON_ID@ORGANIZATION or @ORGANIZATION. The default is every writer of the circle.
    pub writers: Option<Vec<String>>,
    /// Admits only the persons themselves.
    pub excludes_agents: bool,
    /// Nobody can change or delete the record.
    pub is_immutable: bool,
}

impl PolicyInput {
    pub async fn resolve_policy(&self, client: &Client) -> Result<WritePolicy> {
        let mut writers = Vec::new();
        for reference in self.writers.iter().flatten() {
            writers.push(match reference.strip_prefix('@') {
                Some(name) => client.resolve_organization(name).await?.into(),
                None => client.resolve_new_member(reference).await?.into(),
            });
        }
        let writers =
            if self.writers.is_some() { Selection::Only(writers) } else { Selection::Any };
        let Self { excludes_agents, is_immutable, .. } = *self;
        Ok(WritePolicy { writers, excludes_agents, is_immutable })
    }
}

pub fn format_policy(policy: &WritePolicy) -> String {
    let format_writer = |writer: &PolicyWriter| {
        let person = writer.person.map(shorten_id).unwrap_or_default();
        format!("{person}@{}", shorten_id(writer.organization))
    };
    let writers = match &policy.writers {
        Selection::Any => "any writer".to_owned(),
        Selection::Only(writers) if writers.is_empty() => "no writer".to_owned(),
        Selection::Only(writers) => Vec::from_iter(writers.iter().map(format_writer)).join(" "),
    };
    let agents = if policy.excludes_agents { ", no agents" } else { "" };
    writers + agents + if policy.is_immutable { ", immutable" } else { "" }
}
