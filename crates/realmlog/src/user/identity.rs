//! `realmlog whoami`, `status` and `console`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use realmlog_client::MAX_TOKEN_LIFETIME;
use realmlog_protocol::{GrantKind, require};
use serde_json::{Value, json};

use super::Session;
use super::grant::format_grants;
use super::input::parse_duration;
use crate::output::{format_expiry, format_fields};

#[derive(Args)]
pub struct ConsoleArguments {
    /// How long anyone with the link can read as you
    #[arg(long, default_value = "8h", value_name = "DURATION", value_parser = parse_duration)]
    lifetime: Duration,
}

pub async fn print_identity(session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let (chain, node) =
        tokio::try_join!(client.get_own_chain(), client.connection().get_node_info())?;
    let credential = client.credential();
    let organization = node.organization_name.unwrap_or_else(|| node.organization.to_string());
    let is_administrator = credential.grant().kind == GrantKind::Administrator;
    let identity =
        (!is_administrator).then(|| format!("{}@{organization}", credential.identity().person));
    let heading = identity.clone().unwrap_or_else(|| format!("an administrator of {organization}"));
    let value = json!({ "identity": identity, "organization": node.organization, "grant_id": credential.grant_id(), "chain": chain });
    session.output.print(&value, format!("{heading}\n\n{}", format_grants(&chain)))
}

pub async fn print_status(session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let (status, credential) = (client.get_status().await?, client.credential());
    let expires_at = credential.find_expiry();
    let mut fields = vec![("credential expires".to_owned(), format_expiry(expires_at))];
    flatten_value("", &status, &mut fields);
    session.output.print(
        &json!({ "credential_expires_at": expires_at, "node": status }),
        format_fields(fields),
    )
}

/// Appends one field per scalar in `value`, labelled with its dotted path.
fn flatten_value(path: &str, value: &Value, fields: &mut Vec<(String, String)>) {
    let children: Vec<_> = match value {
        Value::Object(members) => members.iter().map(|(key, child)| (key.clone(), child)).collect(),
        Value::Array(items) => (0..).map(|index: usize| index.to_string()).zip(items).collect(),
        scalar => {
            let text = scalar.as_str().map_or_else(|| scalar.to_string(), str::to_owned);
            return fields.push((path.trim_start_matches('.').to_owned(), text));
        }
    };
    for (key, child) in children {
        flatten_value(&format!("{path}.{key}"), child, fields);
    }
}

pub fn print_console_link(
    ConsoleArguments { lifetime }: ConsoleArguments,
    session: &Session,
) -> Result<()> {
    require!(
        lifetime < MAX_TOKEN_LIFETIME,
        InvalidRequest,
        "--lifetime must be below {MAX_TOKEN_LIFETIME:?}"
    );
    let context = session.resolve_context()?;
    let token = context.load_credential()?.create_read_token(lifetime);
    // A browser does not send the fragment, so the token stays out of access logs.
    let url = format!("{}/console/#token={token}", context.endpoints[0].trim_end_matches('/'));
    session.output.print(&json!({ "url": url, "token": token }), &url)
}
