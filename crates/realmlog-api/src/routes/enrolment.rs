//! Carries a person's public key to an administrator, and the resulting bundle back.

use axum::Json;
use realmlog_client::{
    EnrolmentApproval, EnrolmentOffer, EnrolmentView, Redemption, derive_code_subject,
};
use realmlog_protocol::{PublicKey, Timestamp, reject, require};
use utoipa_axum::routes;

use super::Routes;
use crate::ApiState;
use crate::annotations::AnnotationKey;
use crate::error::Result;
use crate::extract::{JsonBody, Path, State, check_batch_length};
use crate::reader::Administrator;

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .routes(routes!(offer_enrolments))
        .routes(routes!(redeem_enrolment))
        .routes(routes!(approve_enrolments))
        .routes(routes!(get_enrolment))
}

/// Allows each code to be redeemed once, and returns their number. For administrators.
#[utoipa::path(post, path = "/v1/enrolments", request_body = Vec<EnrolmentOffer>,
    responses((status = OK, body = usize, content_type = "application/json")))]
async fn offer_enrolments(
    state: State,
    _: Administrator,
    JsonBody(offers): JsonBody<Vec<EnrolmentOffer>>,
) -> Result<Json<usize>> {
    check_batch_length(offers.len())?;
    let recovery_epoch = state.station.read_last_recovery()?.map(|(key_epoch, _)| key_epoch);
    let annotate = |offer: &EnrolmentOffer| {
        [
            AnnotationKey::EnrolmentOfferEpoch(offer.id).with_value(&recovery_epoch),
            AnnotationKey::EnrolmentOffer(offer.id).with_value(&offer.expires_at),
        ]
    };
    state.write_annotations(offers.iter().flat_map(annotate).collect()).await?;
    Ok(Json(offers.len()))
}

/// Redeems a code. Repeating it with the same key returns the current progress.
#[utoipa::path(post, path = "/v1/enrolments/redemptions", security(()), request_body = Redemption,
    responses((status = OK, body = EnrolmentView)))]
async fn redeem_enrolment(
    state: State,
    JsonBody(redemption): JsonBody<Redemption>,
) -> Result<Json<EnrolmentView>> {
    let Redemption { id, subject_key, .. } = redemption;
    require!(
        redemption.is_valid_for(&id),
        InvalidSignature,
        "subject_key {subject_key} is invalid or not signed with the code"
    );
    let time = state.station.read_authority().await?.get_time();
    let mut view = build_view(&state, id)?;
    require!(
        !view.is_revoked,
        Forbidden,
        "an administrator has removed the code; ask them for a new one"
    );
    if view.redemption.is_none() {
        require!(
            find_later_recovery_time(&state, id)?.is_none(),
            Forbidden,
            "the code expired when the station was recovered from a backup; ask your administrator for a new one or, if they have already approved it, for `realmlog person rotate-key` with public key {subject_key}"
        );
        require!(
            time < view.expires_at,
            Forbidden,
            "the code expired at {}, and the time is {time}",
            view.expires_at
        );
        state
            .write_annotations(vec![AnnotationKey::EnrolmentRedemption(id).with_value(&redemption)])
            .await?;
        view = build_view(&state, id)?;
    }
    let is_first = view.redemption.as_ref().is_some_and(|first| first.subject_key == subject_key);
    require!(
        is_first,
        Forbidden,
        "the code was already redeemed with another key; tell your administrator"
    );
    Ok(Json(view))
}

/// Publishes the grants for redeemed codes, and returns their number. For administrators.
#[utoipa::path(post, path = "/v1/enrolments/approvals", request_body = Vec<EnrolmentApproval>,
    responses((status = OK, body = usize, content_type = "application/json")))]
async fn approve_enrolments(
    state: State,
    _: Administrator,
    JsonBody(approvals): JsonBody<Vec<EnrolmentApproval>>,
) -> Result<Json<usize>> {
    check_batch_length(approvals.len())?;
    let annotate = |EnrolmentApproval { id, evidence_id }: &EnrolmentApproval| {
        let granted_key = state.station.resolve_bundle(evidence_id)?.grant.subject_key;
        let view = build_view(&state, *id)?;
        require!(!view.is_revoked, Forbidden, "the code of enrolment {id} has been removed");
        let redeemed_key = view.redemption.map(|redemption| redemption.subject_key);
        require!(
            redeemed_key == Some(granted_key),
            InvalidRequest,
            "enrolment {id} was not redeemed with key {granted_key}"
        );
        Ok(AnnotationKey::EnrolmentApproval(*id).with_value(evidence_id))
    };
    state.write_annotations(approvals.iter().map(annotate).collect::<Result<_>>()?).await?;
    Ok(Json(approvals.len()))
}

/// Returns the progress of a code. Only those who know the code can derive its id.
#[utoipa::path(get, path = "/v1/enrolments/{id}", security(()), params(("id" = String, Path)),
    responses((status = OK, body = EnrolmentView)))]
async fn get_enrolment(state: State, Path(id): Path<PublicKey>) -> Result<Json<EnrolmentView>> {
    state.station.read_authority().await?;
    build_view(&state, id).map(Json)
}

/// Returns the time of the last recovery, if it came after the offer of the code `id`.
fn find_later_recovery_time(state: &ApiState, id: PublicKey) -> Result<Option<Timestamp>> {
    let offer_epoch = state.read_annotation(AnnotationKey::EnrolmentOfferEpoch(id))?.flatten();
    let recovery = state.station.read_last_recovery()?;
    Ok(recovery.filter(|(key_epoch, _)| Some(*key_epoch) != offer_epoch).map(|(_, time)| time))
}

fn build_view(state: &ApiState, id: PublicKey) -> Result<EnrolmentView> {
    let mut expires_at: Timestamp = state
        .read_annotation(AnnotationKey::EnrolmentOffer(id))?
        .ok_or_else(|| reject!(NotFound, "this organization did not issue the enrolment code"))?;
    let evidence_id = state.read_annotation(AnnotationKey::EnrolmentApproval(id))?;
    let redemption = state.read_annotation(AnnotationKey::EnrolmentRedemption(id))?;
    // The lost data may have held a redemption.
    if let (None, Some(recovery_time)) = (&redemption, find_later_recovery_time(state, id)?) {
        expires_at = expires_at.min(recovery_time);
    }
    Ok(EnrolmentView {
        expires_at,
        redemption,
        is_revoked: state.station.read_revocation_status(derive_code_subject(&id).0)?.is_revoked,
        bundle: evidence_id.map(|id| state.station.load_credential(&id)).transpose()?,
    })
}
