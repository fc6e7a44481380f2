//! `realmlog whoami` and `realmlog console`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use realmlog_client::{
    Client, Connection, ConnectionOptions, Context, Credential, MAX_TOKEN_LIFETIME, get_time_after,
};
use realmlog_protocol::{GrantKind, require};
use serde_json::json;

use super::Session;
use super::grant::format_grants;
use super::input::parse_duration;
use crate::output::format_expiry;

const ENDPOINT_TIMEOUT: Duration = Duration::from_secs(3);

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

/// Returns the endpoint that is the first to answer an authenticated read.
async fn find_serving_endpoint<'a>(
    context: &'a Context,
    credential: &Credential,
) -> Result<Option<&'a String>> {
    let mut reads = Vec::new();
    for endpoint in &context.endpoints {
        let options = ConnectionOptions {
            endpoints: vec![endpoint.clone()],
            retry_timeout: Duration::ZERO,
            ..context.load_connection_options()?
        };
        let client = Client::new(Connection::new(options)?, credential.clone());
        reads.push(Box::pin(async move { client.get_own_chain().await.map(|_| endpoint) }));
    }
    let result = tokio::time::timeout(ENDPOINT_TIMEOUT, futures::future::select_ok(reads)).await;
    Ok(result.ok().and_then(Result::ok).map(|(endpoint, _)| endpoint))
}

pub async fn print_console_link(
    ConsoleArguments { lifetime }: ConsoleArguments,
    session: &Session,
) -> Result<()> {
    require!(
        lifetime < MAX_TOKEN_LIFETIME,
        InvalidRequest,
        "--lifetime must be below {MAX_TOKEN_LIFETIME:?}"
    );
    let context = session.resolve_context()?;
    let credential = context.load_credential()?;
    require!(!credential.is_expired(), GrantExpired, "grant {} has expired", credential.grant_id());
    // A browser has no key, so the link ends with the grant that signed it.
    let expires_at = get_time_after(lifetime).min(credential.find_expiry().unwrap_or(u64::MAX));
    let token = credential.create_read_token(lifetime);
    if !session.output.json {
        eprintln!("the link expires {}", format_expiry(Some(expires_at)));
    }
    let endpoint = find_serving_endpoint(&context, &credential).await?.unwrap_or_else(|| {
        let text =
            "warning: no node serves this credential now; the link is for the first endpoint";
        session.output.print_notice(&json!({ "warning": "unreachable" }), text);
        &context.endpoints[0]
    });
    // A browser does not send the fragment, so the token stays out of access logs.
    let url = format!("{}/console/#token={token}", endpoint.trim_end_matches('/'));
    session.output.print(&json!({ "url": url, "token": token, "expires_at": expires_at }), &url)
}
