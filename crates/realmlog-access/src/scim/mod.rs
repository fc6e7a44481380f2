//! The SCIM 2.0 endpoints for users (RFC 7644).

mod discovery;
pub mod user;

use axum::body::Bytes;
use axum::extract::{Path, Query, Request};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_TYPE, LOCATION, WWW_AUTHENTICATE};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::Deserialize;
use serde_json::{Value, json};

use self::user::{Projection, apply_patch, format_user, parse_filter, replace_user};
use crate::accounts::{Account, AccountKey, AccountState};
use crate::directory::{MAX_WRITE_ATTEMPTS, report_contention};
use crate::error::AccessError;
use crate::keys::{generate_id, is_same_secret};
use crate::server::{Server, State, find_bearer_token};

const BASE_PATH: &str = "/scim/v2";
const MAX_PAGE_USERS: usize = 1_000;

type Result<T, E = ScimError> = std::result::Result<T, E>;

struct ScimError(AccessError);

impl<E: Into<AccessError>> From<E> for ScimError {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for ScimError {
    fn into_response(self) -> Response {
        let AccessError { status, code, message } = self.0;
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
    AccessError::new(StatusCode::NOT_FOUND, "not_found", "there is no such resource").into()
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
    list_users(server, Query(parse_body(&body)?), Query(parse_body(&body)?)).await
}

async fn list_users(
    server: State,
    Query(query): Query<ListQuery>,
    Query(projection): Query<Projection>,
) -> Result<Response> {
    let store = &server.directory.store;
    let users = match query.filter.as_deref().map(parse_filter).transpose()? {
        None => store.list_users(&server.user_listing).await?,
        Some((attribute, value)) => {
            let account = match attribute {
                "userName" => {
                    store.find_account(AccountKey::Name(&value)).await?.map(|found| found.0)
                }
                "externalId" => {
                    let found = store.find_account(AccountKey::ExternalId(&value)).await?;
                    found.map(|it| it.0).filter(|it| it.external_id.as_ref() == Some(&value))
                }
                _ => store.read_account(&value).await?.value,
            };
            Vec::from_iter(account.filter(Account::is_scim_user)).into()
        }
    };
    let start_index = query.start_index.unwrap_or(1).max(1) as usize;
    let count =
        query.count.map_or(MAX_PAGE_USERS, |count| count.clamp(0, MAX_PAGE_USERS as i64) as usize);
    let page = users.iter().skip(start_index - 1).take(count);
    Ok(build_list(
        page.map(|user| server.format_user(user, &projection)).collect(),
        users.len(),
        start_index,
    ))
}

async fn get_user(
    server: State,
    Path(id): Path<String>,
    Query(projection): Query<Projection>,
) -> Result<Response> {
    let account =
        server.directory.store.read_account(&id).await?.value.filter(Account::is_scim_user);
    Ok(build_response(server.format_user(&account.ok_or_else(report_not_found)?, &projection)))
}

async fn create_user(
    server: State,
    Query(projection): Query<Projection>,
    body: Bytes,
) -> Result<Response> {
    let (directory, resource) = (&server.directory, parse_body(&body)?);
    let mut account = directory.build_account(generate_id(), "");
    replace_user(&mut account, &resource)?;
    directory.adopt_enrolled_person(&mut account).await?;
    let addresses = account.list_addresses();
    if !account.is_active() {
        directory.schedule_offboarding(&account, &addresses).await?;
    }
    for _ in 0..MAX_WRITE_ATTEMPTS {
        let version = directory.store.read_account(&account.id).await?.version;
        if directory.store.save_account(&account, None, version).await? {
            server.apply_account(&account, true).await?;
            if !account.is_active() {
                directory.revoke_persons_without_account(&account.id, &addresses).await?;
            }
            let body = build_response(server.format_user(&account, &projection));
            return Ok((StatusCode::CREATED, [(LOCATION, server.build_user_url(&account))], body)
                .into_response());
        }
    }
    Err(report_contention().into())
}

async fn put_user(
    server: State,
    Path(id): Path<String>,
    Query(projection): Query<Projection>,
    body: Bytes,
) -> Result<Response> {
    let resource = parse_body(&body)?;
    let account = server.update_user(&id, |account| replace_user(account, &resource)).await?;
    Ok(build_response(server.format_user(&account, &projection)))
}

async fn patch_user(
    server: State,
    Path(id): Path<String>,
    Query(projection): Query<Projection>,
    body: Bytes,
) -> Result<Response> {
    let patch = parse_body(&body)?;
    let account = server.update_user(&id, |account| apply_patch(account, &patch)).await?;
    Ok(build_response(server.format_user(&account, &projection)))
}

async fn delete_user(server: State, Path(id): Path<String>) -> Result<StatusCode> {
    // The deactivation needs the addresses that the deletion removes, also when it is repeated.
    let deactivate = |account: &mut Account| {
        account.state = AccountState::Inactive;
        Ok(())
    };
    server.update_user(&id, deactivate).await?;
    let delete = |account: &mut Account| {
        (account.state, account.subject, account.external_id) = (AccountState::Deleted, None, None);
        account.profile.clear();
        Ok(())
    };
    server.update_user(&id, delete).await.map(|_| StatusCode::NO_CONTENT)
}

impl Server {
    fn build_user_url(&self, account: &Account) -> String {
        self.config.build_url(&format!("{BASE_PATH}/Users/{}", account.id))
    }

    fn format_user(&self, account: &Account, projection: &Projection) -> Value {
        format_user(account, self.build_user_url(account), projection)
    }

    /// Returns once `change` is stored and the person's grants agree with it.
    async fn update_user(
        &self,
        id: &str,
        change: impl Fn(&mut Account) -> crate::error::Result<()>,
    ) -> Result<Account> {
        let directory = &self.directory;
        for _ in 0..MAX_WRITE_ATTEMPTS {
            let entry = directory.store.read_account(id).await?;
            let previous =
                entry.value.filter(|account| !account.is_workload).ok_or_else(report_not_found)?;
            if previous.state == AccountState::Deleted {
                // A provider takes this answer for the success of a deletion that it has repeated.
                directory.revoke_inactive_person(id, previous.person, false).await?;
                return Err(report_not_found());
            }
            let mut account = previous.clone();
            change(&mut account)?;
            let addresses = [previous.list_addresses(), account.list_addresses()].concat();
            match (previous.is_active(), account.is_active()) {
                (true, false) => directory.schedule_offboarding(&account, &addresses).await?,
                (false, true) => {
                    // After this, a delayed revocation from the deactivation has no effect.
                    directory.revoke_inactive_person(id, account.person, false).await?;
                    account.state = AccountState::Restoring;
                }
                _ => {}
            }
            if account == previous
                || directory.store.save_account(&account, Some(&previous), entry.version).await?
            {
                self.apply_account(&account, account.name != previous.name).await?;
                if account.state == AccountState::Inactive {
                    directory.revoke_persons_without_account(id, &addresses).await?;
                }
                return Ok(account);
            }
        }
        Err(report_contention().into())
    }

    /// Revokes, restores or names the person of the stored `account`.
    async fn apply_account(&self, account: &Account, has_new_name: bool) -> Result<()> {
        let directory = &self.directory;
        if !account.is_active() {
            directory.revoke_inactive_person(&account.id, account.person, true).await?;
            tracing::info!(
                "{:?} is deactivated, and person {} is revoked",
                account.name,
                account.person
            );
            return Ok(());
        }
        if account.state == AccountState::Restoring {
            directory.load_active_account(&account.id).await?;
        }
        if has_new_name && directory.is_enroller_of(account) {
            match directory.grant_hosting_key(account).await {
                Err(error) if error.status.is_server_error() => return Err(error.into()),
                // An administrator has offboarded the person, which a change of name does not undo.
                _ => {}
            }
        }
        Ok(())
    }
}
