//! `realmlog mcp`.

use anyhow::Result;
use clap::Args;
use realmlog_tools::mcp::{AgentTools, DEFAULT_MAX_RESULT_BYTES};

use super::Session;

#[derive(Args)]
pub struct Arguments {
    /// The most bytes of JSON text in one tool result
    #[arg(long, default_value_t = DEFAULT_MAX_RESULT_BYTES, value_name = "BYTES", value_parser = clap::value_parser!(u32).range(8 << 10..))]
    max_result_bytes: u32,
}

pub async fn run(arguments: Arguments, session: &Session) -> Result<()> {
    let (client, seen_versions) = (session.create_client()?, session.create_seen_versions(true));
    AgentTools::new(client, seen_versions, arguments.max_result_bytes)?
        .serve_standard_streams()
        .await
}
