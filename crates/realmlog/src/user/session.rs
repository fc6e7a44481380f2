//! Chooses the endpoints and credential of a command: flags, then environment, then context.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use realmlog_client::{Client, Connection, Context, Contexts};
use realmlog_protocol::require;
use realmlog_tools::seen_versions::SeenVersions;

use super::input::parse_duration;
use crate::output::Output;

#[derive(Args)]
#[command(next_help_heading = "Connection")]
pub struct SessionArguments {
    /// The context to use instead of the current one
    #[arg(
        long,
        short = 'c',
        global = true,
        env = "REALMLOG_CONTEXT",
        hide_env_values = true,
        value_name = "CONTEXT"
    )]
    context: Option<String>,
    /// Client URLs of your organization's nodes, instead of the context's
    #[arg(
        long = "endpoint",
        global = true,
        env = "REALMLOG_ENDPOINTS",
        hide_env_values = true,
        value_name = "URL",
        value_delimiter = ','
    )]
    endpoints: Vec<String>,
    /// The credential file, instead of the context's
    #[arg(
        long,
        global = true,
        env = "REALMLOG_CREDENTIAL",
        hide_env_values = true,
        value_name = "FILE"
    )]
    credential: Option<PathBuf>,
    /// PEM certificates to trust, instead of the context's or the system's
    #[arg(
        long,
        global = true,
        env = "REALMLOG_CA_CERTIFICATE",
        hide_env_values = true,
        value_name = "FILE"
    )]
    ca_certificate: Option<PathBuf>,
    /// Remember the record versions that you read and claim under this name, which only one sequential worker may use
    #[arg(
        long,
        global = true,
        env = "REALMLOG_WORKER",
        hide_env_values = true,
        value_name = "NAME"
    )]
    worker: Option<String>,
    /// How long to retry a request
    #[arg(long, global = true, default_value = "30s", value_name = "DURATION", value_parser = parse_duration)]
    retry_timeout: Duration,
}

pub struct Session {
    arguments: SessionArguments,
    pub output: Output,
}

impl Session {
    pub fn new(arguments: SessionArguments, json: bool) -> Self {
        Self { arguments, output: Output { json } }
    }

    /// Returns the selected context with the overrides applied.
    pub fn resolve_context(&self) -> Result<Context> {
        let (contexts, arguments) = (Contexts::load_default()?, &self.arguments);
        let name = arguments.context.as_deref().or(contexts.get_current_name());
        let stored = name.map(|name| contexts.get(name)).transpose()?.cloned().unwrap_or_default();
        let endpoints = if arguments.endpoints.is_empty() {
            stored.endpoints
        } else {
            arguments.endpoints.clone()
        };
        require!(
            !endpoints.is_empty(),
            InvalidRequest,
            "there is no current context; pass --endpoint, or run `realmlog context add` or `realmlog dev up`"
        );
        Ok(Context {
            endpoints,
            credential_path: arguments.credential.clone().or(stored.credential_path),
            ca_certificate_path: arguments.ca_certificate.clone().or(stored.ca_certificate_path),
        })
    }

    pub fn create_connection(&self) -> Result<Connection> {
        let mut options = self.resolve_context()?.load_connection_options()?;
        options.retry_timeout = self.arguments.retry_timeout;
        Ok(Connection::new(options)?)
    }

    pub fn create_seen_versions(&self, is_server: bool) -> SeenVersions {
        SeenVersions::for_worker(self.arguments.worker.clone(), is_server)
    }

    pub fn create_client(&self) -> Result<Client> {
        Ok(Client::from_file(
            self.create_connection()?,
            self.resolve_context()?.get_credential_path()?,
        )?)
    }
}
