//! A person's private names for people of other organizations, and the name that they share with a realm.

use axum::Json;
use realmlog_client::{Author, DisplayName, NameVersion, NameVersionQuery, PersonLabel};
use realmlog_protocol::{GrantKind, require};
use utoipa_axum::routes;

use super::Routes;
use crate::access;
use crate::error::Result;
use crate::extract::{JsonBody, Query, State};
use crate::reader::{LiveReader, Reader, RealmSource};

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_labels, set_label))
        .routes(routes!(set_display_name))
        .routes(routes!(get_name_version))
}

/// An agent sees a label only on an author that its scope lets it see.
pub(super) fn check_person(reader: &Reader) -> Result<()> {
    require!(
        reader.bundle.grant.kind == GrantKind::Person,
        Forbidden,
        "only a person can list or change labels and display names"
    );
    Ok(())
}

/// Lists the persons that the caller has labelled, in order of label.
#[utoipa::path(get, path = "/v1/labels", responses((status = OK, body = Vec<Author>)))]
async fn list_labels(state: State, LiveReader(reader): LiveReader) -> Result<Json<Vec<Author>>> {
    check_person(&reader)?;
    let labels = reader.load_labels(&state)?;
    let views = labels.list_persons().map(|identity| state.build_person_view(identity));
    let mut views = views.collect::<Result<Vec<_>>>()?;
    labels.name_authors(&mut views);
    views.sort_by_cached_key(|view| (view.person_name.clone(), view.get_identity()));
    Ok(Json(views))
}

/// Returns the `version` for the caller's next change of a label, or of the display name in `realm`.
#[utoipa::path(get, path = "/v1/name-version", params(NameVersionQuery),
    responses((status = OK, body = NameVersion)))]
async fn get_name_version(
    state: State,
    LiveReader(reader): LiveReader,
    Query(query): Query<NameVersionQuery>,
) -> Result<Json<NameVersion>> {
    check_person(&reader)?;
    let version = match query.realm {
        Some(realm) => state.count_name_changes(realm, reader.bundle.get_identity())?,
        None => reader.load_labels(&state)?.change_count,
    };
    Ok(Json(NameVersion { version: Some(version) }))
}

/// Sets or removes a label, and returns the person as the caller now sees them.
#[utoipa::path(post, path = "/v1/labels", params(NameVersion), request_body = PersonLabel,
    responses((status = OK, body = Author)))]
async fn set_label(
    state: State,
    LiveReader(reader): LiveReader,
    Query(NameVersion { version }): Query<NameVersion>,
    JsonBody(label): JsonBody<PersonLabel>,
) -> Result<Json<Author>> {
    check_person(&reader)?;
    require!(
        label.is_signed_by(&reader.bundle.key),
        InvalidSignature,
        "the label is not signed by the token's key"
    );
    reader.store_label(&state, label.person, &label.text, version).await?;
    let mut view = state.build_person_view(label.person)?;
    reader.load_labels(&state)?.name_authors([&mut view]);
    Ok(Json(view))
}

/// Sets or removes the caller's display name in a realm, and returns the caller as it is now shown.
#[utoipa::path(post, path = "/v1/display-names", params(NameVersion), request_body = DisplayName,
    responses((status = OK, body = Author)))]
async fn set_display_name(
    state: State,
    reader: Reader,
    Query(NameVersion { version }): Query<NameVersion>,
    JsonBody(name): JsonBody<DisplayName>,
) -> Result<Json<Author>> {
    let (realm, identity) = (name.realm, reader.bundle.get_identity());
    // A former member can still remove their name.
    if !name.text.is_empty() || state.count_name_changes(realm, identity)? == 0 {
        let check_member = |source: &RealmSource<'_>| {
            source.read_partial_state(|state| Ok(access::check_realm(state, &reader.bundle)?))
        };
        reader.read_realm(&state, realm, name.min_commit, check_member).await?;
    }
    let time = reader.authorize(&state).await?.get_time();
    check_person(&reader)?;
    require!(
        name.is_signed_by(&reader.bundle.key),
        InvalidSignature,
        "the display name is not signed by the token's key"
    );
    state.store_display_name(realm, identity, name.text, time, version).await?;
    let mut view = state.build_person_view(identity)?;
    state.add_display_names(realm, [&mut view])?;
    Ok(Json(view))
}
