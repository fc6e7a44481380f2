//! Stores the roster, and says who has had an enrolment address.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Json;
use foldhash::HashMap;
use realmlog_client::{
    AddressStatus, EncodedRosterChange, MAX_ROSTER_BATCH_ITEMS, RosterAction, RosterPage,
    RosterQuery,
};
use realmlog_protocol::{Domain, Grant, GrantKind, PersonId, Rejection, reject, require};
use realmlog_station::Annotation;
use utoipa_axum::routes;

use super::Routes;
use crate::ApiState;
use crate::annotations::AnnotationKey;
use crate::error::Result;
use crate::extract::{JsonBody, Query, State};
use crate::reader::{Administrator, Reader};

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_roster_changes, append_roster_changes))
        .routes(routes!(list_address_statuses))
}

/// Returns a page of the roster's changes. For administrators.
#[utoipa::path(get, path = "/v1/roster", params(RosterQuery), responses((status = OK, body = RosterPage)))]
async fn list_roster_changes(
    state: State,
    _: Administrator,
    Query(query): Query<RosterQuery>,
) -> Result<Json<RosterPage>> {
    state.station.require_person_revocations().await?;
    let changes = state.read_annotation_log(query.first_index, AnnotationKey::RosterChange);
    let changes: Vec<EncodedRosterChange> =
        changes.take(MAX_ROSTER_BATCH_ITEMS).collect::<Result<_>>()?;
    let signer_ids = BTreeSet::from_iter(changes.iter().map(|change| change.0.signer));
    let signers = signer_ids.iter().map(|id| state.station.load_credential(id));
    // A recovery can lose the bundle of a signer.
    let signers = signers.filter(|result| !matches!(result, Err(it) if !it.code.is_retryable()));
    Ok(Json(RosterPage { signers: signers.collect::<Result<_, _>>()?, changes }))
}

/// Appends changes that the token's key has signed, and returns their number. For administrators.
#[utoipa::path(post, path = "/v1/roster", request_body = Vec<EncodedRosterChange>,
    responses((status = OK, body = usize, content_type = "application/json")))]
async fn append_roster_changes(
    state: State,
    _: Administrator,
    reader: Reader,
    JsonBody(changes): JsonBody<Vec<EncodedRosterChange>>,
) -> Result<Json<usize>> {
    let change_count = changes.len();
    check_item_count(change_count)?;
    state.station.require_person_revocations().await?;
    let key = reader.bundle.grant.subject_key;
    let verification = state.read_pool.run_blocking(move || {
        let is_valid =
            changes.iter().all(|it| it.0.signer_key == key && it.0.has_valid_signature());
        (changes, is_valid)
    });
    let (mut changes, is_valid) = verification.await?;
    require!(is_valid, InvalidSignature, "a roster change is not signed by the token's key {key}");
    let mut restorations = Vec::new();
    for EncodedRosterChange(change) in &changes {
        if let RosterAction::Remove { revocation_count, .. } = change.action {
            let station = &state.station;
            restorations
                .extend(station.build_address_restoration(&change.email, revocation_count)?);
        }
    }
    // A concurrent request can take some of the indexes.
    while !changes.is_empty() {
        let (length, _) =
            state.read_last_annotation::<EncodedRosterChange>(AnnotationKey::RosterChange)?;
        let keys = (length..).map(AnnotationKey::RosterChange);
        let annotations = keys.clone().zip(&changes).map(|(key, change)| key.with_value(change));
        state.write_annotations(annotations.collect()).await?;
        for (key, change) in keys.zip(std::mem::take(&mut changes)) {
            if state.read_annotation(key)?.as_ref() != Some(&change) {
                changes.push(change);
            }
        }
    }
    state.write_annotations(restorations).await?;
    Ok(Json(change_count))
}

/// Returns the status of each address, in order. For administrators.
#[utoipa::path(post, path = "/v1/roster/address-statuses", request_body = Vec<String>,
    responses((status = OK, body = Vec<AddressStatus>)))]
async fn list_address_statuses(
    state: State,
    _: Administrator,
    JsonBody(addresses): JsonBody<Vec<String>>,
) -> Result<Json<Vec<AddressStatus>>> {
    check_item_count(addresses.len())?;
    state.station.require_person_revocations().await?;
    // The search continues if the request times out, and its repetition waits for it.
    let search = tokio::spawn(record_earlier_addresses(Arc::clone(&state)));
    search.await.map_err(|error| reject!(Internal, "the search failed: {error}"))??;
    read_address_statuses(&state, &addresses).map(Json)
}

fn check_item_count(count: usize) -> Result<()> {
    require!(
        count <= MAX_ROSTER_BATCH_ITEMS,
        RequestTooLarge,
        "the request has {count} items; the limit is {MAX_ROSTER_BATCH_ITEMS}"
    );
    Ok(())
}

fn read_address_statuses(state: &ApiState, addresses: &[String]) -> Result<Vec<AddressStatus>> {
    let revocations = state.station.read_address_revocations(addresses)?;
    let mut statuses = Vec::new();
    for (address, revocation) in addresses.iter().zip(revocations) {
        statuses.push(AddressStatus {
            person: state.read_annotation(build_address_key(address))?,
            revocation_count: revocation.count,
            is_revoked: revocation.is_revoked,
        });
    }
    Ok(statuses)
}

fn build_address_key(address: &str) -> AnnotationKey {
    AnnotationKey::AddressPerson(Domain::Name.hash(&address.to_lowercase()))
}

/// Returns the record that `person` has had `name`, if that is an email address.
pub(super) fn build_address_annotation(name: &str, person: PersonId) -> Option<Annotation> {
    name.contains('@').then(|| build_address_key(name).with_value(&person))
}

/// Records, once for each organization, the addresses of the persons whom earlier versions enrolled.
async fn record_earlier_addresses(state: Arc<ApiState>) -> Result<()> {
    let _guard = state.address_search_lock.lock().await;
    if state.read_annotation::<bool>(AnnotationKey::EarlierAddressesRecorded)?.is_some() {
        return Ok(());
    }
    let (mut name_hashes, mut annotations) = (HashMap::default(), Vec::new());
    let record_person = |grant: &Grant| {
        name_hashes
            .extend((grant.kind == GrantKind::Person).then_some((grant.person, grant.name_hash)));
        false
    };
    state.station.find_last_grant(record_person).await?;
    for (person, name_hash) in name_hashes {
        let name = state.read_annotation::<String>(AnnotationKey::Name(name_hash))?;
        annotations.extend(name.and_then(|name| build_address_annotation(&name, person)));
    }
    // A recovery restores the marker only with all the records before it.
    annotations.push(AnnotationKey::EarlierAddressesRecorded.with_value(&true));
    state.write_annotations(annotations).await
}

/// Returns why `grant`, whose subject has the name `address`, must not approve an enrolment.
/// Commands of version 0.3.0 do not read the roster, so the station checks this for them.
pub(super) fn find_enrolment_conflict(
    state: &ApiState,
    grant: &Grant,
    address: &str,
    time: u64,
) -> Result<Option<Rejection>> {
    let status = read_address_statuses(state, &[address.to_owned()])?.pop();
    let status = status.ok_or_else(|| reject!(Internal, "{address:?} has no status"))?;
    let has_key = |person| state.station.read_control_state(|it| it.has_person_key(person, time));
    let other_person = status.person.filter(|person| *person != grant.person && has_key(*person));
    Ok(match other_person {
        Some(person) => {
            Some(reject!(GrantRevoked, "{address:?} is already enrolled as person {person}"))
        }
        None => status.is_revoked.then(|| {
            reject!(GrantRevoked, "{address:?} was offboarded; run `realmlog enrolment remove` of a version after 0.3.0")
        }),
    })
}
