//! Lets a person review and confirm what a recovery has restored for them.

use axum::Json;
use realmlog_client::{Author, RecoveryConfirmation, RestoredDisplayName, RestoredState};
use realmlog_protocol::require;
use utoipa_axum::routes;

use super::Routes;
use super::labels::check_person;
use super::realms::build_whole_list;
use crate::annotations::AnnotationKey;
use crate::error::Result;
use crate::extract::{JsonBody, State};
use crate::reader::{LiveReader, RealmSource};

pub(super) fn list_routes() -> Routes {
    Routes::new().routes(routes!(get_restored_state, confirm_restored_state))
}

/// Lists what the last recovery may have reverted for the caller, unless they have confirmed it.
#[utoipa::path(get, path = "/v1/restored-state", responses((status = OK, body = RestoredState)))]
async fn get_restored_state(
    state: State,
    LiveReader(reader): LiveReader,
) -> Result<Json<RestoredState>> {
    check_person(&reader)?;
    let identity = reader.bundle.get_identity();
    let Some(recovery) = state.find_unconfirmed_recovery(identity.person)? else {
        return Ok(Json(RestoredState::default()));
    };
    let mut restored = RestoredState { key_epoch: Some(recovery.key_epoch), ..Default::default() };
    for (person, text) in reader.load_labels(&state)?.list_unconfirmed_labels() {
        let person_name = Some(text.to_owned());
        restored.labels.push(Author { person_name, ..state.build_person_view(person)? });
    }
    restored.labels.sort_by_cached_key(|view| (view.person_name.clone(), view.get_identity()));
    let (list, _) = build_whole_list(&state, &reader).await?;
    restored.is_incomplete = list.is_incomplete;
    for view in list.realms {
        if let Some(text) = state.read_unconfirmed_display_name(view.id, identity)? {
            restored.display_names.push(RestoredDisplayName { realm: view.id, text });
        }
        if view.is_pending
            && RealmSource::open_stored(&state, view.id)?.may_have_lost_acceptance(identity)?
        {
            restored.pending_realms.push(view);
        }
    }
    Ok(Json(restored))
}

/// Confirms the restored labels and display names, and that the pending realms were not accepted.
#[utoipa::path(post, path = "/v1/restored-state", request_body = RecoveryConfirmation,
    responses((status = OK, body = RestoredState)))]
async fn confirm_restored_state(
    state: State,
    LiveReader(reader): LiveReader,
    JsonBody(confirmation): JsonBody<RecoveryConfirmation>,
) -> Result<Json<RestoredState>> {
    check_person(&reader)?;
    let key_epoch = confirmation.key_epoch;
    require!(
        confirmation.is_signed_by(&reader.bundle.key),
        InvalidSignature,
        "the confirmation is not signed by the token's key"
    );
    let person = reader.bundle.grant.person;
    let Some(recovery) = state.find_unconfirmed_recovery(person)? else {
        return Ok(Json(RestoredState::default()));
    };
    require!(
        recovery.key_epoch == key_epoch,
        InvalidRequest,
        "key_epoch {key_epoch} is not that of the station's last recovery"
    );
    let key = AnnotationKey::RecoveryConfirmation(person, key_epoch);
    state.write_annotations(vec![key.with_value(&true)]).await?;
    Ok(Json(RestoredState::default()))
}
