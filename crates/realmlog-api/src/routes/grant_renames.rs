//! Renames a person's grant, for an administrator who has its key and cannot issue them another.
//!
//! The name ends with the grant, so the revocation of a stolen key also ends the names that it has set.

use axum::Json;
use realmlog_client::{GrantRename, GrantRenameOutcome, MAX_NAME_BYTES, is_valid_person_name};
use realmlog_protocol::{GrantKind, VerifyingKey, reject, require};
use utoipa_axum::routes;

use super::Routes;
use super::roster::build_address_annotation;
use crate::annotations::AnnotationKey;
use crate::error::Result;
use crate::extract::{JsonBody, State};
use crate::reader::Administrator;

pub(super) fn list_routes() -> Routes {
    Routes::new().routes(routes!(rename_grant))
}

/// Renames a person's live grant, if `version` is the number of its earlier renames. For administrators.
#[utoipa::path(post, path = "/v1/grant-renames", request_body = GrantRename,
    responses((status = OK, body = GrantRenameOutcome)))]
async fn rename_grant(
    state: State,
    _: Administrator,
    JsonBody(rename): JsonBody<GrantRename>,
) -> Result<Json<GrantRenameOutcome>> {
    let GrantRename { grant: id, name, version, .. } = &rename;
    require!(
        is_valid_person_name(name),
        InvalidRequest,
        "name must have 1 to {MAX_NAME_BYTES} bytes and no control character"
    );
    let subject = state.station.read_control_state(|control| {
        let live = control.get_grant(id).filter(|live| live.grant.kind == GrantKind::Person)?;
        Some((live.grant.person, live.grant.subject_key))
    });
    let (person, subject_key) =
        subject.ok_or_else(|| reject!(UnknownGrant, "grant {id} is not a person's live grant"))?;
    require!(
        VerifyingKey::parse(&subject_key).is_ok_and(|key| rename.is_signed_by(&key)),
        InvalidSignature,
        "the rename is not signed by {subject_key}, the key of grant {id}"
    );
    let get_key = |index| AnnotationKey::GrantRename(*id, index);
    let count_renames = || state.read_last_annotation::<String>(get_key).map(|(count, _)| count);
    let mut is_applied = false;
    if count_renames()? == *version {
        let address = build_address_annotation(name, person);
        let annotations = address.into_iter().chain([get_key(*version).with_value(name)]);
        state.write_annotations(annotations.collect()).await?;
        // A concurrent request can take the index.
        is_applied = state.read_annotation::<String>(get_key(*version))?.as_ref() == Some(name);
    }
    Ok(Json(GrantRenameOutcome { is_applied, rename_count: count_renames()? }))
}
