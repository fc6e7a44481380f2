//! `realmlog context`.

use std::collections::BTreeMap;
use std::path::absolute;

use anyhow::Result;
use clap::Subcommand;
use realmlog_client::{Context, Contexts};
use serde_json::json;

use super::Session;
use crate::output::format_table;

#[derive(Subcommand)]
pub enum Command {
    /// Save --endpoint, --credential and --ca-certificate under a name; omitted ones are copied
    /// from the current context
    Add {
        /// The context to create or replace
        name: String,
    },
    /// Make a context the current one
    Use {
        /// An existing context
        #[arg(value_name = "CONTEXT")]
        name: String,
    },
    /// List the contexts
    List,
    /// Remove a context and keep its files
    Remove {
        /// An existing context
        #[arg(value_name = "CONTEXT")]
        name: String,
    },
}

pub fn run(command: Command, session: &Session) -> Result<()> {
    let contexts = match command {
        Command::List => return print_contexts(&Contexts::load_default()?, session),
        Command::Add { name } => {
            session.create_connection()?;
            add_context(&name, session.resolve_context()?)?
        }
        Command::Use { name } => Contexts::update_default(|contexts| contexts.set_current(&name))?,
        Command::Remove { name } => Contexts::update_default(|contexts| {
            contexts.get(&name)?;
            contexts.remove(&name);
            Ok(())
        })?,
    };
    let current = contexts.get_current_name();
    let text = format!("saved; the current context is {}", current.unwrap_or("not set"));
    session.output.print(&json!({ "current": current }), text)
}

/// Validates `context`, saves it as `name` and returns the saved contexts.
pub fn add_context(name: &str, context: Context) -> Result<Contexts> {
    let context = validate_context(context)?;
    Ok(Contexts::update_default(|contexts| {
        contexts.insert(name, context);
        Ok(())
    })?)
}

/// Checks the credential file and makes the paths independent of the working directory.
fn validate_context(context: Context) -> Result<Context> {
    if context.credential_path.is_some() {
        context.load_credential()?;
    }
    Ok(Context {
        credential_path: context.credential_path.map(absolute).transpose()?,
        ca_certificate_path: context.ca_certificate_path.map(absolute).transpose()?,
        ..context
    })
}

fn print_contexts(contexts: &Contexts, session: &Session) -> Result<()> {
    let current = contexts.get_current_name();
    let rows = contexts.iter().map(|(name, context)| {
        let marker = if current == Some(name) { "*" } else { "" };
        let credential = context.credential_path.clone().unwrap_or_default();
        [
            marker.to_owned(),
            name.clone(),
            context.endpoints.join(","),
            credential.display().to_string(),
        ]
    });
    let value = json!({ "current": current, "contexts": BTreeMap::from_iter(contexts.iter()) });
    session.output.print(&value, format_table(["", "NAME", "ENDPOINTS", "CREDENTIAL"], rows))
}
