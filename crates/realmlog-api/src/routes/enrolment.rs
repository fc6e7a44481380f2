//! Carries a person's public key to an administrator, and the resulting bundle back.

use axum::Json;
use realmlog_client::{EnrolmentApproval, EnrolmentOffer, EnrolmentView, Redemption};
use realmlog_protocol::{PublicKey, reject, require};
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
    let annotate = |offer: &EnrolmentOffer| {
        AnnotationKey::EnrolmentOffer(offer.id).with_value(&offer.expires_at)
    };
    state.write_annotations(offers.iter().map(annotate).collect()).await?;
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
    if view.redemption.is_none() {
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
        let redeemed_key =
            build_view(&state, *id)?.redemption.map(|redemption| redemption.subject_key);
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

fn build_view(state: &ApiState, id: PublicKey) -> Result<EnrolmentView> {
    let expires_at = state.read_annotation(AnnotationKey::EnrolmentOffer(id))?;
    let evidence_id = state.read_annotation(AnnotationKey::EnrolmentApproval(id))?;
    Ok(EnrolmentView {
        expires_at: expires_at.ok_or_else(|| {
            reject!(NotFound, "this organization did not issue the enrolment code")
        })?,
        redemption: state.read_annotation(AnnotationKey::EnrolmentRedemption(id))?,
        bundle: evidence_id.map(|id| state.station.load_credential(&id)).transpose()?,
    })
}
