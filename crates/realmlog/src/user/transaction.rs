//! `realmlog transaction`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use realmlog_protocol::limits::MAX_TRANSACTION_BYTES;
use realmlog_protocol::{reject, require};
use realmlog_tools::transactions::{OperationInput, TransactionAccess};

use super::Session;
use super::input::ContentSource;

/// JSON takes up to six bytes for one of a value.
const MAX_FILE_BYTES: usize = 8 * MAX_TRANSACTION_BYTES;

#[derive(Args)]
#[command(after_help = r#"An example of FILE:
  [{"action": "record.put", "circle": "accounts", "key": "a", "value": "90", "expect": 7},
   {"action": "record.check", "circle": "accounts", "key": "frozen", "expect": "absent"},
   {"action": "record.delete", "circle": "accounts", "key": "draft"},
   {"action": "message.post", "circle": "notices", "text": "paid"}]"#)]
pub struct Arguments {
    /// The realm's name, id or id prefix
    realm: String,
    /// A JSON array of operations, or `-` for standard input
    #[arg(long, short)]
    file: PathBuf,
    /// For 24 hours, a repetition with this key prints the first result and commits nothing
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
}

pub(super) async fn read_operations(file: PathBuf) -> Result<Vec<OperationInput>> {
    let json = ContentSource::from_file(file).read_bytes(MAX_FILE_BYTES + 1).await?;
    require!(
        json.len() <= MAX_FILE_BYTES,
        RequestTooLarge,
        "--file exceeds {MAX_FILE_BYTES} bytes"
    );
    let json = json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&json);
    Ok(serde_json::from_slice(json).map_err(|error| {
        reject!(InvalidRequest, "--file is no JSON array of operations: {error}")
    })?)
}

pub async fn run(arguments: Arguments, session: &Session) -> Result<()> {
    let inputs = read_operations(arguments.file).await?;
    let (client, seen_versions) = (session.create_client()?, session.create_seen_versions(false));
    let realm = client.resolve_realm(&arguments.realm).await?;
    let access = TransactionAccess { client: &client, seen_versions: &seen_versions, realm };
    let result = access.commit_inputs(&inputs, arguments.idempotency_key.as_deref()).await?;
    let prefix = if result["is_repeated"] == true { "already " } else { "" };
    let (count, number) = (inputs.len(), &result["commit_number"]);
    session
        .output
        .print(&result, format!("{prefix}committed {count} operations in commit {number}"))
}
