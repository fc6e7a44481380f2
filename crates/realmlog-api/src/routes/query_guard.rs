//! Refuses a query on the routes that declare no query parameter.

use std::sync::Arc;

use axum::extract::{MatchedPath, Request, State};
use axum::http::{Method, Uri};
use foldhash::HashSet;
use realmlog_protocol::require;
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::{OpenApi, RefOr};

use crate::error::Result;

/// Methods and path templates.
type Operations = Arc<HashSet<(Method, String)>>;

pub(super) fn list_operations_without_query(document: &OpenApi) -> Operations {
    let mut operations = HashSet::default();
    for (template, item) in &document.paths.paths {
        for (method, operation) in [(Method::GET, &item.get), (Method::POST, &item.post)] {
            let Some(operation) = operation else { continue };
            let mut parameters = operation.parameters.iter().flatten();
            if !parameters.any(
                |item| matches!(item, RefOr::T(item) if item.parameter_in == ParameterIn::Query),
            ) {
                operations.insert((method, template.clone()));
            }
        }
    }
    Arc::new(operations)
}

pub(super) async fn check_query(
    State(operations): State<Operations>,
    request: Request,
) -> Result<Request> {
    if request.uri().query().is_some()
        && let Some(template) = request.extensions().get::<MatchedPath>()
        && operations.contains(&(request.method().clone(), template.as_str().to_owned()))
    {
        check_query_is_empty(request.uri())?;
    }
    Ok(request)
}

pub(crate) fn check_query_is_empty(uri: &Uri) -> Result<()> {
    require!(
        uri.query().is_none_or(str::is_empty),
        InvalidRequest,
        "route {} takes no query parameters",
        uri.path()
    );
    Ok(())
}
