//! `realmlog console`.

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use futures::future::select_ok;
use realmlog_client::{
    Client, Connection, ConnectionOptions, ConsoleLink, Context, MAX_TOKEN_LIFETIME,
    get_current_time, get_time_after,
};
use realmlog_protocol::{ErrorCode, Hash, Timestamp, require};
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::Session;
use super::input::parse_duration;
use crate::output::format_expiry;

const ENDPOINT_TIMEOUT: Duration = Duration::from_secs(3);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct Arguments {
    /// How long anyone with the link can read as you
    #[arg(long, default_value = "8h", value_name = "DURATION", value_parser = parse_duration)]
    lifetime: Duration,
    /// Keep running, so that the link follows the renewals of a grant that expires earlier
    /// [default: if standard output is a terminal]
    #[arg(long)]
    follow: bool,
}

pub async fn print_link(
    Arguments { lifetime, follow }: Arguments,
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
    // A browser has no key, so each token ends with the grant that signed it.
    let (end_time, grant_expiry) = (get_time_after(lifetime), credential.find_expiry());
    let token_expiry = end_time.min(grant_expiry.unwrap_or(u64::MAX));
    let is_renewed = token_expiry < end_time && (follow || io::stdout().is_terminal());
    let link = is_renewed.then(|| ConsoleLink { secret: Hash(rand::random()) });
    let expires_at = if is_renewed { end_time } else { token_expiry };
    let default_token = credential.create_console_token(lifetime);
    if !session.output.json {
        let note = match is_renewed {
            true => ", if this command keeps running and the grant is renewed",
            false if token_expiry < end_time => {
                " with its grant; --follow makes it follow renewals"
            }
            false => "",
        };
        eprintln!("the link expires {}{note}", format_expiry(Some(expires_at)));
    }
    let clients = create_endpoint_clients(&context)?;
    let (index, token) = find_serving_endpoint(&clients, lifetime).await.unwrap_or_else(|| {
        let text =
            "warning: no node serves this credential now; the link is for the first endpoint";
        session.output.print_notice(&json!({ "warning": "unreachable" }), text);
        (0, default_token)
    });
    // A browser does not send the fragment, so the token stays out of access logs.
    let endpoint = context.endpoints[index].trim_end_matches('/');
    let secret = link.map(|link| format!("&secret={}", link.secret)).unwrap_or_default();
    let url = format!("{endpoint}/console/#token={token}{secret}");
    session.output.print(&json!({ "url": url, "token": token, "expires_at": expires_at }), &url)?;
    match link {
        Some(link) => renew_link(&clients[index], link, end_time).await,
        None => Ok(()),
    }
}

fn create_endpoint_clients(context: &Context) -> Result<Vec<Client>> {
    let create_client = |endpoint: &String| {
        let options = ConnectionOptions {
            endpoints: vec![endpoint.clone()],
            retry_timeout: Duration::ZERO,
            ..context.load_connection_options()?
        };
        Ok(Client::from_file(Connection::new(options)?, context.get_credential_path()?)?)
    };
    context.endpoints.iter().map(create_client).collect()
}

/// Returns the index of the client that is the first to complete an authenticated read, and its token.
async fn find_serving_endpoint(clients: &[Client], lifetime: Duration) -> Option<(usize, String)> {
    let reads = clients.iter().enumerate().map(|(index, client)| {
        Box::pin(async move {
            client.negotiate_console_token(lifetime).await.map(|token| (index, token))
        })
    });
    timeout(ENDPOINT_TIMEOUT, select_ok(reads)).await.ok()?.ok().map(|(endpoint, _)| endpoint)
}

/// Gives the node a token of the current credential until `end_time` or a revocation.
async fn renew_link(client: &Client, link: ConsoleLink, end_time: Timestamp) -> Result<()> {
    while get_current_time() < end_time {
        match client.store_console_token(link, end_time).await {
            Err(error) if error.code() == ErrorCode::GrantRevoked => return Err(error.into()),
            // An outage or an expired grant may end.
            _ => sleep(RENEWAL_INTERVAL).await,
        }
    }
    Ok(())
}
