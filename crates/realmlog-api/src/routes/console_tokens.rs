//! Passes newer read tokens from `realmlog console` to the page that it opened, which has no key.

use std::sync::Arc;

use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use axum::{Extension, Json};
use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_client::{ConsoleLink, ConsoleToken};
use realmlog_protocol::{Actor, Domain, Hash, require};
use tokio::time::{Duration, Instant};
use utoipa_axum::routes;

use super::Routes;
use crate::error::Result;
use crate::extract::JsonBody;
use crate::reader::LiveReader;

/// The command stores its token again every few seconds.
const ENTRY_LIFETIME: Duration = Duration::from_secs(60);
const MAX_LINKS: usize = 4_096;
const MAX_LINKS_PER_PERSON: usize = 64;

/// The latest token of each link, by the hash of its secret.
type StoredTokens = Extension<Arc<Mutex<HashMap<Hash, StoredToken>>>>;

struct StoredToken {
    actor: Actor,
    token: String,
    expiry: Instant,
}

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .routes(routes!(store_token))
        .routes(routes!(fetch_token))
        .layer(StoredTokens::default())
}

/// Stores the request's token for a console link, on this node and for a minute.
#[utoipa::path(post, path = "/v1/console/tokens", request_body = ConsoleLink,
    responses((status = OK, body = ConsoleLink)))]
async fn store_token(
    tokens: StoredTokens,
    LiveReader(reader): LiveReader,
    headers: HeaderMap,
    JsonBody(link): JsonBody<ConsoleLink>,
) -> Result<Json<ConsoleLink>> {
    let (id, actor, now) = (compute_link_id(link), reader.bundle.get_actor(), Instant::now());
    let mut entries = tokens.lock();
    entries.retain(|_, entry| entry.expiry > now);
    match entries.get(&id) {
        Some(entry) => require!(entry.actor == actor, Forbidden, "the link has another signer"),
        None => {
            let own_entries =
                entries.values().filter(|entry| entry.actor.identity == actor.identity);
            require!(
                entries.len() < MAX_LINKS && own_entries.count() < MAX_LINKS_PER_PERSON,
                Overloaded,
                "a node renews at most {MAX_LINKS} links, and {MAX_LINKS_PER_PERSON} per person"
            );
        }
    }
    let header = headers.get(AUTHORIZATION).and_then(|header| header.to_str().ok());
    let token = header.and_then(|header| header.rsplit(' ').next()).unwrap_or_default().to_owned();
    entries.insert(id, StoredToken { actor, token, expiry: now + ENTRY_LIFETIME });
    Ok(Json(link))
}

/// Returns the token that was last stored for a console link.
#[utoipa::path(post, path = "/v1/console/latest-token", security(()), request_body = ConsoleLink,
    responses((status = OK, body = ConsoleToken)))]
async fn fetch_token(
    tokens: StoredTokens,
    JsonBody(link): JsonBody<ConsoleLink>,
) -> Json<ConsoleToken> {
    let entries = tokens.lock();
    let entry = entries.get(&compute_link_id(link)).filter(|entry| entry.expiry > Instant::now());
    Json(ConsoleToken { token: entry.map(|entry| entry.token.clone()) })
}

/// Hashing keeps the duration of a lookup independent of the stored secrets.
fn compute_link_id(link: ConsoleLink) -> Hash {
    Domain::ReadToken.hash(&link.secret)
}
