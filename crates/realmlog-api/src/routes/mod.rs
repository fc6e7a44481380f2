//! The routes, and the OpenAPI document that is generated from the same declarations.

mod audit;
mod console_tokens;
mod control;
mod enrolment;
mod events;
mod explain;
mod grant_renames;
mod holds;
mod labels;
mod node;
mod query_guard;
mod realms;
mod record_changes;
mod records;
mod restored_state;
mod roster;
mod station_heads;
mod submissions;
mod tasks;
mod transactions;

use std::sync::Arc;

use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::http::{HeaderValue, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use bytes::Bytes;
use realmlog_client::Problem;
use realmlog_protocol::reject;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;

pub(crate) use self::query_guard::check_query_is_empty;
use self::query_guard::{check_query, list_operations_without_query};
pub(crate) use self::submissions::{decode_batch, submit_batch};
use crate::ApiState;
use crate::denials::record_denied_read;
use crate::error::{ApiError, build_problem_response};
use crate::request_limits::StaticBody;

type Routes = OpenApiRouter<Arc<ApiState>>;

#[derive(OpenApi)]
#[openapi(
    info(title = "realmlog"),
    paths(submissions::submit_batch),
    components(schemas(Problem)),
    security(("read_token" = []))
)]
struct Document;

pub(crate) fn build_router(state: Arc<ApiState>, extra_routes: Router) -> Router {
    let (router, document) = Routes::with_openapi(Document::openapi())
        .merge(audit::list_routes())
        .merge(console_tokens::list_routes())
        .merge(control::list_routes())
        .merge(enrolment::list_routes())
        .merge(events::list_routes())
        .merge(explain::list_routes())
        .merge(grant_renames::list_routes())
        .merge(holds::list_routes())
        .merge(labels::list_routes())
        .merge(restored_state::list_routes())
        .merge(node::list_routes())
        .merge(realms::list_routes())
        .merge(record_changes::list_routes())
        .merge(records::list_routes())
        .merge(roster::list_routes())
        .merge(station_heads::list_routes())
        .merge(submissions::list_routes())
        .merge(tasks::list_routes())
        .merge(transactions::list_routes())
        .split_for_parts();
    let operations = list_operations_without_query(&document);
    router
        .layer(axum::middleware::map_request_with_state(operations, check_query))
        .route(
            "/v1/openapi.json",
            get((
                [(CONTENT_TYPE, "application/json")],
                Extension(StaticBody),
                render_document(document),
            )),
        )
        .layer(axum::middleware::from_fn_with_state(state.clone(), record_denied_read))
        .with_state(state)
        .merge(realmlog_console::build_router(false).route_layer(Extension(StaticBody)))
        .merge(extra_routes)
        .fallback(reject_path)
        .method_not_allowed_fallback(reject_method)
        .layer(axum::middleware::map_response(add_common_headers))
}

/// Adds the token scheme, and the problem document as every operation's default response.
#[expect(clippy::expect_used, reason = "it runs at the start, on no input")]
fn render_document(mut document: utoipa::openapi::OpenApi) -> Bytes {
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("read_token", scheme);
    let content = Content::new(Some(Ref::from_schema_name("Problem")));
    let problem = ResponseBuilder::new()
        .description("An error")
        .content("application/problem+json", content)
        .build();
    for path in document.paths.paths.values_mut() {
        for operation in path.get.iter_mut().chain(&mut path.post) {
            operation.responses.responses.insert("default".into(), problem.clone().into());
        }
    }
    document.to_json().expect("the OpenAPI document serializes to JSON").into()
}

async fn add_common_headers(mut response: Response) -> impl IntoResponse {
    if response.headers().get(CONTENT_TYPE).is_some_and(|value| value == "text/event-stream") {
        // Without it, nginx forwards a stream only when its buffer is full.
        response.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
    }
    ([(CACHE_CONTROL, "no-store"), (X_CONTENT_TYPE_OPTIONS, "nosniff")], response)
}

async fn reject_path(uri: Uri) -> ApiError {
    reject!(NotFound, "there is no route {}", uri.path()).into()
}

async fn reject_method(method: Method, uri: Uri) -> Response {
    let problem = reject!(InvalidRequest, "route {} does not support {method}", uri.path()).into();
    build_problem_response(Problem { status: StatusCode::METHOD_NOT_ALLOWED.as_u16(), ..problem })
}
