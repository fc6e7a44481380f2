//! The control realm: grants and revocations.

use std::collections::hash_map::Entry;
use std::time::Duration;

use axum::{Extension, Json};
use foldhash::HashMap;
use realmlog_client::{
    ControlCommit, ControlOutcome, ControlSubmission, EffectiveScope, GrantPage, GrantQuery,
    GrantView, LatestLifetime, MAX_NAME_BYTES, PersonStatus, RevocationDelivery,
    require_signed_lifetime,
};
use realmlog_core::ControlState;
use realmlog_protocol::{
    Basis, ControlAction, ErrorCode, Grant, GrantId, GrantKind, PersonId, Rejection, Scope,
    SignedControlEvent, StationIdentity, Timestamp, VerifyingKey, reject, require,
};
use realmlog_station::Annotation;
use realmlog_station::ClientId;
use realmlog_station::ControlReceipt;
use utoipa_axum::routes;

use super::Routes;
use super::roster::{build_address_annotation, find_enrolment_conflict};
use crate::ApiState;
use crate::annotations::AnnotationKey;
use crate::error::Result;
use crate::extract::{JsonBody, Path, Query, State, check_batch_length, resolve_limit};
use crate::reader::{LiveReader, Reader};

/// A station that has not stored a revocation by then is reported as unreachable.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_control_head))
        .routes(routes!(submit_control_events))
        .routes(routes!(get_revocation_delivery))
        .routes(routes!(list_grants))
        .routes(routes!(get_person_status))
        .routes(routes!(get_last_grant))
        .routes(routes!(get_latest_lifetime))
        .routes(routes!(get_chain))
}

/// Returns the basis for a control event.
#[utoipa::path(get, path = "/v1/control/head", security(()),
    responses((status = OK, description = "`commit_number` and `state_digest`", body = Object)))]
async fn get_control_head(state: State) -> Result<Json<Basis>> {
    state.station.read_authority().await?;
    Ok(Json(state.station.read_control_state(get_basis)))
}

fn get_basis(control: &ControlState) -> Basis {
    control.get_head().map_or(Basis::ZERO, |head| head.header.get_basis())
}

/// Submits grants and revocations, in order.
#[utoipa::path(post, path = "/v1/control/events", security(()), request_body = Vec<ControlSubmission>,
    responses((status = OK, body = Vec<ControlOutcome>)))]
async fn submit_control_events(
    state: State,
    Extension(client): Extension<ClientId>,
    JsonBody(submissions): JsonBody<Vec<ControlSubmission>>,
) -> Result<Json<Vec<ControlOutcome>>> {
    check_batch_length(submissions.len())?;
    submissions.iter().try_for_each(check_name)?;
    let conflicts = list_enrolment_conflicts(&state, &submissions).await?;
    let events = submissions.iter().zip(&conflicts).filter(|(_, conflict)| conflict.is_none());
    let events = events.map(|(submission, _)| submission.event.clone()).collect();
    let mut receipts = state.station.submit_control(client, events).await.into_iter();
    let results = conflicts.into_iter().filter_map(|it| it.map(Err).or_else(|| receipts.next()));
    let mut results = Vec::from_iter(results);
    // Only the first refusal is examined, which bounds the signature checks of one request.
    let mut refusals = submissions.iter().zip(&mut results).filter(|(_, result)| result.is_err());
    if let Some((ControlSubmission { event, .. }, Err(error))) = refusals.next()
        && (error.code, event.signer) == (ErrorCode::InvalidSignature, None)
        && let Some(identity) =
            state.station.read_control_state(|control| control.get_identity().cloned())
        && let Some(message) = describe_wrong_root_key(&identity, event)
    {
        error.message = message;
    }
    // Names are stored only for committed grants, because this route has no other authentication.
    let committed = submissions.iter().zip(&results).filter(|(_, result)| result.is_ok());
    let names = committed.flat_map(|(submission, _)| list_name_annotations(submission)).collect();
    state.write_annotations(names).await?;
    let build_outcome = |result: Result<ControlReceipt, Rejection>| match result {
        Ok(receipt) => build_commit(&state, receipt)
            .map_or_else(|error| ControlOutcome::Unknown { error }, ControlOutcome::Committed),
        Err(error) if error.code.is_retryable() => ControlOutcome::Unknown { error },
        Err(error) => ControlOutcome::Refused { error },
    };
    Ok(Json(results.into_iter().map(build_outcome).collect()))
}

/// Returns the refusal of each submission that approves the enrolment of an address that is taken
/// or offboarded. An approval uses one nonce for the grant and the identity, and `grant issue` does not.
async fn list_enrolment_conflicts(
    state: &ApiState,
    submissions: &[ControlSubmission],
) -> Result<Vec<Option<Rejection>>> {
    let (mut conflicts, mut authority) = (vec![None; submissions.len()], None);
    for (ControlSubmission { event, name }, conflict) in submissions.iter().zip(&mut conflicts) {
        let (ControlAction::Grant(grant), Some(name)) = (&event.action, name) else { continue };
        if grant.kind != GrantKind::Person
            || grant.nonce != grant.identity_nonce
            || !name.text.contains('@')
        {
            continue;
        }
        let time = match &authority {
            Some(view) => view,
            None => authority.insert(state.station.read_authority().await?),
        }
        .get_time();
        let (signer_key, is_committed) = state.station.read_control_state(|control| {
            let signer = event.signer.and_then(|id| control.get_grant(&id));
            let signer = signer.filter(|live| live.grant.kind == GrantKind::Administrator);
            (
                signer.map(|it| it.grant.subject_key),
                control.get_grant(&grant.compute_id()).is_some(),
            )
        });
        let Some(key) = signer_key.filter(|_| !is_committed) else { continue };
        // Only an administrator may learn the status of an address.
        let is_signed = || VerifyingKey::parse(&key).is_ok_and(|key| event.is_signed_by(&key));
        *conflict =
            find_enrolment_conflict(state, grant, &name.text, time)?.filter(|_| is_signed());
    }
    Ok(conflicts)
}

/// Says which key signed a root's `event`, unless it was the current root key.
fn describe_wrong_root_key(
    identity: &StationIdentity,
    event: &SignedControlEvent,
) -> Option<String> {
    let rotated_keys = identity.rotations.iter().map(|rotation| rotation.root_key);
    let signer_generation = std::iter::once(identity.genesis.root_key)
        .chain(rotated_keys)
        .position(|key| VerifyingKey::parse(&key).is_ok_and(|key| event.is_signed_by(&key)));
    let (organization, current_generation) = (event.organization, identity.rotations.len());
    match signer_generation {
        Some(generation) if generation == current_generation => None,
        Some(generation) => Some(format!(
            "the root key of generation {generation} was retired by a root rotation; sign with the \
             current one (generation {current_generation}), the --root-key of the last rotation"
        )),
        None => Some(format!(
            "the signing key is not the current root key of organization {organization}; \
             a next root key can sign only after a root rotation"
        )),
    }
}

fn check_name(ControlSubmission { event, name }: &ControlSubmission) -> Result<()> {
    let Some(name) = name else { return Ok(()) };
    let length = name.text.len();
    require!(
        (1..=MAX_NAME_BYTES).contains(&length),
        InvalidRequest,
        "a name has {length} bytes, expected 1 to {MAX_NAME_BYTES}"
    );
    require!(
        !name.text.contains(char::is_control),
        InvalidRequest,
        "name {:?} has a control character",
        name.text
    );
    let is_preimage =
        event.action.get_new_grant().is_some_and(|grant| grant.name_hash == name.compute_hash());
    require!(
        is_preimage,
        InvalidRequest,
        "name {:?} does not hash to the name_hash of a grant in its event",
        name.text
    );
    Ok(())
}

fn list_name_annotations(ControlSubmission { event, name }: &ControlSubmission) -> Vec<Annotation> {
    let (Some(grant), Some(name)) = (event.action.get_new_grant(), name) else {
        return Vec::new();
    };
    let mut annotations = vec![AnnotationKey::Name(grant.name_hash).with_value(&name.text)];
    if grant.kind == GrantKind::Person {
        annotations.push(AnnotationKey::PersonName(grant.person).with_value(&name.text));
        annotations.extend(build_address_annotation(&name.text, grant.person));
    }
    annotations
}

fn build_commit(state: &ApiState, receipt: ControlReceipt) -> Result<ControlCommit, Rejection> {
    let ControlReceipt { event_id, commit_number, revocation_count, evidence_id, revoked_agent } =
        receipt;
    let bundle = evidence_id.map(|id| state.station.load_credential(&id)).transpose()?;
    Ok(ControlCommit { event_id, commit_number, revocation_count, bundle, revoked_agent })
}

/// Waits until the stations that share a realm have stored the first `count` revocations.
#[utoipa::path(get, path = "/v1/control/revocations/{count}/delivery", params(("count" = u64, Path)),
    responses((status = OK, body = RevocationDelivery)))]
async fn get_revocation_delivery(
    state: State,
    reader: Reader,
    Path(count): Path<u64>,
) -> Result<Json<RevocationDelivery>> {
    let log_length = reader.authorize(&state).await?.get_revocation_count();
    require!(count <= log_length, NotFound, "count {count} exceeds the {log_length} revocations");
    let report = state.station.wait_for_revocation_push(DELIVERY_TIMEOUT).await?;
    let omitted = state.station.list_omitted_partners(&report);
    Ok(Json(RevocationDelivery { stored: report.stored, unreachable: report.unreachable, omitted }))
}

/// Lists live grants. Only an administrator sees the agents of other persons.
#[utoipa::path(get, path = "/v1/grants", params(GrantQuery), responses((status = OK, body = GrantPage)))]
async fn list_grants(
    state: State,
    reader: Reader,
    Query(query): Query<GrantQuery>,
) -> Result<Json<GrantPage>> {
    let limit = resolve_limit(query.limit)?;
    let time = reader.authorize(&state).await?.get_time();
    let can_search = query.name.is_none() || reader.is_administrator();
    require!(can_search, Forbidden, "only an administrator can search grants by name");
    let candidate_limit = if query.name.is_some() { usize::MAX } else { limit };
    let (basis, mut grants) = state.station.read_control_state(|control| {
        (get_basis(control), select_grants(control, &reader, &query, time, candidate_limit))
    });
    if let Some(name) = query.name {
        let state = state.0.clone();
        let search = tokio::task::spawn_blocking(move || filter_by_name(&state, grants, &name));
        grants =
            search.await.map_err(|error| reject!(Internal, "the search failed: {error}"))??;
        grants.truncate(limit);
    }
    let next = grants.last().map(|(id, ..)| *id).filter(|_| grants.len() == limit);
    let mut issuer_scopes = HashMap::default();
    let grants = grants.into_iter().map(|(id, grant, expiry)| {
        let scopes = match issuer_scopes.entry(grant.parent) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(list_chain_scopes(&state, grant.parent)?),
        };
        let scope = EffectiveScope::from_chain([&grant.scope].into_iter().chain(&*scopes));
        state.build_grant_view(id, grant, expiry, scope)
    });
    Ok(Json(GrantPage {
        commit_number: basis.commit_number,
        grants: grants.collect::<Result<_>>()?,
        next,
    }))
}

/// Returns whether a person is revoked, and how often they have been.
#[utoipa::path(get, path = "/v1/persons/{person}/status", params(("person" = String, Path)),
    responses((status = OK, body = PersonStatus)))]
async fn get_person_status(
    state: State,
    _: LiveReader,
    Path(person): Path<PersonId>,
) -> Result<Json<PersonStatus>> {
    state.station.require_person_revocations().await?;
    let status = state.station.read_revocation_status(person.0)?;
    let has_key =
        state.station.read_control_state(|control| control.has_person_key_at_head(person));
    Ok(Json(PersonStatus {
        revocation_count: status.count,
        is_revoked: status.is_revoked && !has_key,
    }))
}

/// Returns the last grant of a person, even if it has ended, or null. An offboarding key is returned
/// only if they have had no other. Needs an administrator.
#[utoipa::path(get, path = "/v1/persons/{person}/last-grant", params(("person" = String, Path)),
    responses((status = OK, body = Option<GrantView>)))]
async fn get_last_grant(
    state: State,
    LiveReader(reader): LiveReader,
    Path(person): Path<PersonId>,
) -> Result<Json<Option<GrantView>>> {
    require!(reader.is_administrator(), Forbidden, "only an administrator can read ended grants");
    let grant = state.station.find_last_person_grant(person).await?;
    let Some(mut grant) = grant else { return Ok(Json(None)) };
    let time = state.station.read_authority().await?.get_time();
    if grant.is_offboarding_key(time) {
        let is_own_key = |it: &Grant| {
            it.kind == GrantKind::Person && it.person == person && !it.is_offboarding_key(time)
        };
        grant = state.station.find_last_grant(is_own_key).await?.unwrap_or(grant);
    }
    let scopes = list_chain_scopes(&state, grant.parent)?;
    let scope = EffectiveScope::from_chain([&grant.scope].into_iter().chain(&scopes));
    let (id, expiry) = (grant.compute_id(), grant.expires_at);
    Ok(Json(Some(state.build_grant_view(id, grant, expiry, scope)?)))
}

/// Returns the lifetime of the latest grant of the agent that has or had the grant `id`.
#[utoipa::path(get, path = "/v1/grants/{id}/latest-lifetime", params(("id" = String, Path)),
    responses((status = OK, body = LatestLifetime)))]
async fn get_latest_lifetime(
    state: State,
    LiveReader(reader): LiveReader,
    Path(id): Path<GrantId>,
) -> Result<Json<LatestLifetime>> {
    let station = &state.station;
    let bundle = station.find_credential_id(&id)?.map(|id| station.load_credential(&id));
    let bundle = bundle.transpose()?.unwrap_or_default();
    let grant = bundle.list_grants().next_back().filter(|grant| {
        grant.kind == GrantKind::Agent && grant.person == reader.bundle.grant.person
    });
    let Some(actor) = grant.map(|grant| grant.get_actor()) else {
        return Ok(Json(LatestLifetime::default()));
    };
    let latest = station.find_last_grant(|grant| grant.get_actor() == actor).await?;
    let lifetime = latest.as_ref().or(grant).map(require_signed_lifetime).transpose()?.flatten();
    Ok(Json(LatestLifetime {
        lifetime_ms: lifetime.and_then(|lifetime| lifetime.as_millis().try_into().ok()),
    }))
}

/// Returns the scopes of `first_id` and of the grants above it.
fn list_chain_scopes(state: &ApiState, first_id: Option<GrantId>) -> Result<Vec<Scope>> {
    let (mut scopes, mut next_id) = (Vec::new(), first_id);
    state.station.read_control_state(|control| {
        while let Some(live) = next_id.and_then(|id| control.get_grant(&id)) {
            scopes.push(live.grant.scope.clone());
            next_id = live.grant.parent;
        }
    });
    // A person outlives the administrator who enrolled them, whose scope still applies.
    if let Some(id) = next_id
        && let Some(evidence_id) = state.station.find_credential_id(&id)?
    {
        let bundle = state.station.resolve_bundle(&evidence_id)?;
        scopes.extend(bundle.list_links().map(|link| link.grant.scope.clone()));
    }
    Ok(scopes)
}

/// A live grant with its id and effective expiry.
type SelectedGrant = (GrantId, Grant, Option<Timestamp>);

/// Reads the name of each of `grants`, since their name hashes are salted.
fn filter_by_name(
    state: &ApiState,
    grants: Vec<SelectedGrant>,
    name: &str,
) -> Result<Vec<SelectedGrant>> {
    let mut matches = Vec::new();
    for selected in grants {
        if state
            .find_grant_name(selected.0, &selected.1)?
            .is_some_and(|it| it.eq_ignore_ascii_case(name))
        {
            matches.push(selected);
        }
    }
    Ok(matches)
}

fn select_grants(
    control: &ControlState,
    reader: &Reader,
    query: &GrantQuery,
    time: Timestamp,
    limit: usize,
) -> Vec<SelectedGrant> {
    let is_selected = |grant: &Grant| {
        let is_visible = reader.is_administrator()
            || grant.kind != GrantKind::Agent
            || grant.person == reader.bundle.grant.person;
        is_visible
            && query.kind.is_none_or(|kind| kind == grant.kind)
            && query.person.is_none_or(|person| person == grant.person)
    };
    let mut grants: Vec<_> = control
        .list_grants()
        .filter(|(id, live)| {
            Some(**id) > query.after && !live.is_expired_at(time) && is_selected(&live.grant)
        })
        .collect();
    if grants.len() > limit {
        grants.select_nth_unstable_by_key(limit, |(id, _)| *id);
        grants.truncate(limit);
    }
    grants.sort_unstable_by_key(|(id, _)| *id);
    grants
        .into_iter()
        .map(|(id, live)| (*id, live.grant.content.clone(), live.effective_expires_at))
        .collect()
}

/// Returns the caller's delegation chain, from the grant that the root issued.
#[utoipa::path(get, path = "/v1/chain", responses((status = OK, body = Vec<GrantView>)))]
async fn get_chain(state: State, LiveReader(reader): LiveReader) -> Result<Json<Vec<GrantView>>> {
    state.build_chain_view(&reader.bundle).map(Json)
}
