//! The SCIM 2.0 endpoints for users (RFC 7644).

mod changes;
mod discovery;
mod lost_accounts;
pub mod user;

use axum::body::Bytes;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Path, Query, Request};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_TYPE, LOCATION, WWW_AUTHENTICATE};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde_json::{Value, json};

use self::changes::UserChange;
use self::user::{Projection, apply_patch, format_user, parse_filter, replace_user};
use crate::accounts::{Account, AccountKey, AccountState};
use crate::error::AccessError;
use crate::keys::is_same_secret;
use crate::server::{Arrival, Server, State, find_bearer_token};

const BASE_PATH: &str = "/scim/v2";
const MAX_PAGE_USERS: usize = 1_000;
const MAX_CONCURRENT_USERS: usize = 64;

type Result<T, E = ScimError> = std::result::Result<T, E>;

struct ScimError(AccessError);

impl<E: Into<AccessError>> From<E> for ScimError {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for ScimError {
    fn into_response(self) -> Response {
        let AccessError { mut status, code, message, .. } = self.0;
        // The station has refused the server's own request. A provider repeats only after a 5xx.
        if (status, code) == (StatusCode::BAD_REQUEST, "invalid_request") {
            status = StatusCode::SERVICE_UNAVAILABLE;
        }
        let mut body = json!({
            "schemas": ["urn:ietf:params:scim:api:messages:2.0:Error"],
            "status": status.as_str(),
            "detail": message,
        });
        if matches!(status, StatusCode::BAD_REQUEST | StatusCode::CONFLICT) && !code.contains('_') {
            body["scimType"] = code.into();
        }
        let challenge =
            (status == StatusCode::UNAUTHORIZED).then_some([(WWW_AUTHENTICATE, "Bearer")]);
        (status, challenge, build_response(body)).into_response()
    }
}

fn build_response(body: Value) -> Response {
    ([(CONTENT_TYPE, "application/scim+json")], Json(body)).into_response()
}

fn build_list(resources: Vec<Value>, total_count: usize, start_index: usize) -> Response {
    build_response(json!({
        "schemas": ["urn:ietf:params:scim:api:messages:2.0:ListResponse"],
        "totalResults": total_count,
        "startIndex": start_index,
        "itemsPerPage": resources.len(),
        "Resources": resources,
    }))
}

fn report_not_found() -> ScimError {
    changes::report_not_found().into()
}

fn parse_body<T: serde::de::DeserializeOwned>(body: &[u8]) -> Result<T> {
    Ok(serde_json::from_slice(body)
        .map_err(|error| AccessError::invalid("invalidSyntax", error))?)
}

pub fn build_router(server: &'static Server) -> Router<&'static Server> {
    let router = discovery::build_router()
        .route("/Users", get(list_users).post(create_user))
        .route("/Users/.search", post(search_users))
        .route("/.search", post(search_users))
        .route("/Users/{id}", get(get_user).put(put_user).patch(patch_user).delete(delete_user))
        .fallback(async || report_not_found())
        .method_not_allowed_fallback(async || {
            ScimError(AccessError::new(
                StatusCode::METHOD_NOT_ALLOWED,
                "invalid_request",
                "the method is not allowed",
            ))
        })
        .layer(middleware::from_fn_with_state(server, require_token));
    Router::new().nest(BASE_PATH, router)
}

async fn require_token(server: State, request: Request, next: Next) -> Result<Response> {
    let tokens = server.scim_token.as_deref().zip(find_bearer_token(request.headers()));
    if !tokens.is_some_and(|(expected, actual)| is_same_secret(expected, actual)) {
        return Err(AccessError::unauthenticated(
            "the bearer token is not that of scim.token_file",
        )
        .into());
    }
    Ok(next.run(request).await)
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct ListQuery {
    filter: Option<String>,
    start_index: Option<i64>,
    count: Option<i64>,
}

async fn search_users(server: State, body: Bytes) -> Result<Response> {
    list_users(server, Ok(Query(parse_body(&body)?)), Query(parse_body(&body)?)).await
}

async fn list_users(
    server: State,
    query: Result<Query<ListQuery>, QueryRejection>,
    Query(projection): Query<Projection>,
) -> Result<Response> {
    let store = &server.directory.store;
    let Query(query) = query.map_err(|error| AccessError::invalid("invalidValue", error))?;
    let users = match query.filter.as_deref().map(parse_filter).transpose()? {
        None => store.list_users(&server.user_listing).await?,
        Some((attribute, value)) => {
            let account = match attribute {
                "userName" => server.find_user_by_name(&value).await?,
                "externalId" => {
                    let found = store.find_account(AccountKey::ExternalId(&value)).await?;
                    found.map(|it| it.0).filter(|it| it.external_id.as_ref() == Some(&value))
                }
                _ => server.directory.read_requested_account(&value).await?,
            };
            Vec::from_iter(account.filter(Account::is_scim_user)).into()
        }
    };
    let start_index = query.start_index.unwrap_or(1).max(1) as usize;
    let count =
        query.count.map_or(MAX_PAGE_USERS, |count| count.clamp(0, MAX_PAGE_USERS as i64) as usize);
    let page = Vec::from_iter(users.iter().skip(start_index - 1).take(count).cloned());
    let page = stream::iter(page).map(|user| server.load_user(user));
    let page: Vec<_> = page.buffered(MAX_CONCURRENT_USERS).try_collect().await?;
    Ok(build_list(
        page.iter().map(|user| server.format_user(user, &projection)).collect(),
        users.len(),
        start_index,
    ))
}

async fn get_user(
    server: State,
    Path(id): Path<String>,
    Query(projection): Query<Projection>,
) -> Result<Response> {
    let account = server.directory.read_requested_account(&id).await?;
    let account = account.filter(Account::is_scim_user).ok_or_else(report_not_found)?;
    Ok(build_response(server.format_user(&server.load_user(account).await?, &projection)))
}

async fn create_user(
    server: State,
    Extension(arrival): Extension<Arrival>,
    Query(projection): Query<Projection>,
    body: Bytes,
) -> Result<Response> {
    let resource = parse_body(&body)?;
    let account = UserChange::new(&server.directory, arrival).await?.create_user(&resource).await?;
    let body = build_response(server.format_user(&account, &projection));
    Ok((StatusCode::CREATED, [(LOCATION, server.build_user_url(&account))], body).into_response())
}

async fn put_user(
    server: State,
    Extension(arrival): Extension<Arrival>,
    Path(id): Path<String>,
    Query(projection): Query<Projection>,
    body: Bytes,
) -> Result<Response> {
    let (resource, change) =
        (parse_body(&body)?, UserChange::new(&server.directory, arrival).await?);
    let account = change.update_user(&id, |account| replace_user(account, &resource)).await?;
    Ok(build_response(server.format_user(&account, &projection)))
}

async fn patch_user(
    server: State,
    Extension(arrival): Extension<Arrival>,
    Path(id): Path<String>,
    Query(projection): Query<Projection>,
    body: Bytes,
) -> Result<Response> {
    let (patch, change) = (parse_body(&body)?, UserChange::new(&server.directory, arrival).await?);
    let account = change.update_user(&id, |account| apply_patch(account, &patch)).await?;
    Ok(build_response(server.format_user(&account, &projection)))
}

async fn delete_user(
    server: State,
    Extension(arrival): Extension<Arrival>,
    Path(id): Path<String>,
) -> Result<StatusCode> {
    let change = UserChange::new(&server.directory, arrival).await?;
    // The deactivation needs the addresses that the deletion removes, also when it is repeated.
    let deactivate = |account: &mut Account| {
        account.state = AccountState::Inactive;
        Ok(())
    };
    change.update_user(&id, deactivate).await?;
    let delete = |account: &mut Account| {
        (account.state, account.subject, account.external_id) = (AccountState::Deleted, None, None);
        account.profile.clear();
        Ok(())
    };
    change.update_user(&id, delete).await?;
    Ok(StatusCode::NO_CONTENT)
}

impl Server {
    fn build_user_url(&self, account: &Account) -> String {
        self.config.build_url(&format!("{BASE_PATH}/Users/{}", account.id))
    }

    fn format_user(&self, account: &Account, projection: &Projection) -> Value {
        format_user(account, self.build_user_url(account), projection)
    }

    /// Ignores the letter case. The index folds only ASCII letters, so other names need a listing.
    async fn find_user_by_name(&self, name: &str) -> Result<Option<Account>> {
        let store = &self.directory.store;
        let found = store.find_account(AccountKey::Name(name)).await?;
        if found.is_some() || name.is_ascii() {
            return Ok(found.map(|(account, _)| account));
        }
        let (users, name) = (store.list_users(&self.user_listing).await?, name.to_lowercase());
        Ok(users.iter().find(|user| user.name.to_lowercase() == name).cloned())
    }

    /// Returns `account`, which is inactive if the station has its deactivation.
    async fn load_user(&self, mut account: Account) -> Result<Account> {
        if account.is_active() {
            let status = self.directory.enroller.get_person_status(account.person).await?;
            self.directory.apply_deactivation(&mut account, status).await?;
        }
        Ok(account)
    }
}
