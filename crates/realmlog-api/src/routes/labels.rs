//! A person's private names for people of other organizations.

use axum::Json;
use realmlog_client::{Author, PersonLabel};
use realmlog_protocol::{GrantKind, require};
use utoipa_axum::routes;

use super::Routes;
use crate::error::Result;
use crate::extract::{JsonBody, State};
use crate::reader::{LiveReader, Reader};

pub(super) fn list_routes() -> Routes {
    Routes::new().routes(routes!(list_labels, set_label))
}

/// An agent sees a label only on an author that its scope lets it see.
fn check_person(reader: &Reader) -> Result<()> {
    require!(
        reader.bundle.grant.kind == GrantKind::Person,
        Forbidden,
        "only a person can list or change labels"
    );
    Ok(())
}

/// Lists the persons that the caller has labelled, in order of label.
#[utoipa::path(get, path = "/v1/labels", responses((status = OK, body = Vec<Author>)))]
async fn list_labels(state: State, LiveReader(reader): LiveReader) -> Result<Json<Vec<Author>>> {
    check_person(&reader)?;
    let labels = reader.load_labels(&state)?;
    let views = labels.texts.keys().map(|identity| state.build_person_view(*identity));
    let mut views = views.collect::<Result<Vec<_>>>()?;
    labels.name_authors(&mut views);
    views.sort_by_cached_key(|view| (view.person_name.clone(), view.get_identity()));
    Ok(Json(views))
}

/// Sets or removes a label, and returns the person as the caller now sees them.
#[utoipa::path(post, path = "/v1/labels", request_body = PersonLabel, responses((status = OK, body = Author)))]
async fn set_label(
    state: State,
    LiveReader(reader): LiveReader,
    JsonBody(label): JsonBody<PersonLabel>,
) -> Result<Json<Author>> {
    check_person(&reader)?;
    require!(
        label.is_signed_by(&reader.bundle.key),
        InvalidSignature,
        "the label is not signed by the token's key"
    );
    reader.store_label(&state, label.person, &label.text).await?;
    let mut view = state.build_person_view(label.person)?;
    reader.load_labels(&state)?.name_authors([&mut view]);
    Ok(Json(view))
}
