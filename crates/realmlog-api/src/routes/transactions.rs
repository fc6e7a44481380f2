//! Submits a transaction in JSON, and finds the first use of an idempotency key.

use axum::{Extension, Json};
use realmlog_client::{
    IdempotencyKeyResponse, IdempotencySecret, IdempotentTransaction, LocalKeyUse,
    OperationReceipt, ReadQuery, TransactionRequest, TransactionResponse,
    align_transaction_outcomes, conclude_transaction, may_precede_key_check,
};
use realmlog_protocol::{
    Cursor, EventId, Hash, IdempotencyRecord, Outcome, RealmId, Receipt, SignedEvent, Submission,
    check_transaction, reject,
};
use realmlog_station::ClientId;
use utoipa_axum::routes;

use super::Routes;
use super::station_heads::reach_station_head;
use super::submissions::submit_all;
use crate::error::{ApiError, Result};
use crate::extract::{JsonBody, Path, Query, State};
use crate::read_memory::{ReadResult, VIEW_BYTES};
use crate::reader::{LiveReader, Reader, RealmSource, detect_state_load, repeat_after_loads};
use crate::views::build_head;
use crate::{ApiState, access};

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .routes(routes!(submit_transaction))
        .routes(routes!(get_idempotency_secret))
        .routes(routes!(get_idempotency_key))
        .routes(routes!(get_local_key_use))
}

/// Submits the operations of one transaction. A repetition under an idempotency key of the token's
/// signer returns the first receipts.
#[utoipa::path(post, path = "/v1/transactions", request_body = TransactionRequest,
    responses((status = OK, body = TransactionResponse)))]
async fn submit_transaction(
    state: State,
    reader: Reader,
    Extension(client): Extension<ClientId>,
    JsonBody(request): JsonBody<TransactionRequest>,
) -> Result<Json<TransactionResponse>> {
    let submissions = Vec::from_iter(request.operations.into_iter().map(Submission::from));
    let count = check_transaction(submissions.iter().map(|item| &item.event.content))
        .map_err(|rejection| reject!(InvalidRequest, "{}", rejection.message))?;
    let first = submissions.first().map(|item| &item.event);
    let (realm, link) = first
        .filter(|first| {
            count == submissions.len() && first.evidence_id == reader.bundle.evidence_id
        })
        .and_then(|first| Some((first.realm, **first.transaction.as_ref()?)))
        .ok_or_else(|| {
            reject!(
                InvalidRequest,
                "the operations must be one transaction, signed with the credential of the token"
            )
        })?;
    let event_ids = Vec::from_iter(submissions.iter().map(|item| item.event.compute_id()));
    let mut outcomes = submit_all(&state, client, submissions).await;
    align_transaction_outcomes(&mut outcomes);
    let (id, is_repeated, operations) = match conclude_transaction(outcomes) {
        Ok(receipts) => (link.id, false, build_receipts(event_ids, receipts)),
        Err((operation_index, Outcome::Refused(error))) => {
            let first = match link.idempotency.filter(|_| may_precede_key_check(error.code)) {
                Some(idempotency) => {
                    let use_of_key =
                        find_key_use(&state, &reader, client, realm, idempotency.key, None);
                    let first = match use_of_key.await {
                        Err(failure) if !failure.0.code.is_retryable() => None,
                        result => result?.transaction,
                    };
                    first.filter(|first| first.fingerprint == idempotency.fingerprint)
                }
                None => None,
            };
            let Some(first) = first else {
                return Ok(Json(TransactionResponse::Refused { operation_index, error }));
            };
            (first.id, true, first.operations)
        }
        Err((_, Outcome::Expired(error))) => {
            return Ok(Json(TransactionResponse::Expired { error }));
        }
        Err((_, Outcome::Unknown(error))) => {
            return Ok(Json(TransactionResponse::Unknown { error }));
        }
        Err((_, Outcome::Committed(_))) => {
            let error = reject!(Internal, "only some operations have a receipt");
            return Ok(Json(TransactionResponse::Unknown { error }));
        }
    };
    let Json(operations) = state.encode_response(&realm, operations);
    Ok(Json(TransactionResponse::Committed { id, is_repeated, operations }))
}

/// Returns the secret with which the caller hashes its idempotency keys and fingerprints.
#[utoipa::path(get, path = "/v1/idempotency-secret", responses((status = OK, body = IdempotencySecret)))]
async fn get_idempotency_secret(
    state: State,
    LiveReader(reader): LiveReader,
) -> Result<Json<IdempotencySecret>> {
    let secret = state.station.derive_idempotency_secret(&reader.bundle.get_actor())?;
    Ok(Json(IdempotencySecret { secret }))
}

/// Returns the receipts of the transaction that holds one of the caller's idempotency keys.
#[utoipa::path(get, path = "/v1/realms/{realm}/idempotency-keys/{key}",
    params(("realm" = String, Path), ("key" = String, Path), ReadQuery),
    responses((status = OK, body = IdempotencyKeyResponse)))]
async fn get_idempotency_key(
    state: State,
    reader: Reader,
    Extension(client): Extension<ClientId>,
    Path((realm, key)): Path<(RealmId, Hash)>,
    Query(query): Query<ReadQuery>,
) -> Result<Json<IdempotencyKeyResponse>> {
    let response = find_key_use(&state, &reader, client, realm, key, query.min_commit).await?;
    Ok(state.encode_response(&realm, response))
}

/// Returns whether one of the caller's idempotency keys is in use at this node's head. It needs no
/// station, so it serves the retries by a name that has passed to a successor realm.
#[utoipa::path(get, path = "/v1/realms/{realm}/idempotency-keys/{key}/local-use",
    params(("realm" = String, Path), ("key" = String, Path)),
    responses((status = OK, body = LocalKeyUse)))]
async fn get_local_key_use(
    state: State,
    reader: Reader,
    Path((realm, key)): Path<(RealmId, Hash)>,
) -> Result<Json<LocalKeyUse>> {
    let (time, actor) = (reader.authorize(&state).await?.get_time(), reader.bundle.get_actor());
    state.check_not_refetching(realm)?;
    let read = || {
        let Some(ledger) = state.ledgers.select_ledger(&realm) else { return Ok(false) };
        RealmSource { api: &state, ledger, realm }
            .read_state(|it| Ok(it.find_idempotency_record(&actor, &key, time).is_some()))
            .map_err(|error| error.adjust_for_known_realm(&realm))
    };
    let is_used = repeat_after_loads(|| async { Ok(detect_state_load(read)) }).await??;
    Ok(Json(LocalKeyUse { is_used }))
}

/// The state's record of a key, and the signed headers of its transaction.
struct KeyUse(IdempotencyRecord, Vec<SignedEvent>);

impl ReadResult for KeyUse {
    fn estimate_heap_bytes(&self) -> usize {
        self.1.len() * VIEW_BYTES
    }
}

/// This node's own state says which events hold the key, so a station cannot pass off others.
async fn find_key_use(
    state: &ApiState,
    reader: &Reader,
    client: ClientId,
    realm: RealmId,
    key: Hash,
    min_commit: Option<u64>,
) -> Result<IdempotencyKeyResponse> {
    reach_station_head(state, reader, realm, min_commit).await?;
    let read = |source: &RealmSource<'_>| {
        let (head, record) = source.read_state(|state| {
            access::check_realm(state, &reader.bundle)?;
            let (head, actor) = (build_head(state)?, reader.bundle.get_actor());
            Ok((head, state.find_idempotency_record(&actor, &key, head.timestamp).copied()))
        })?;
        let Some(record) = record else { return Ok((head, None)) };
        let versions = record.position..record.position + u64::from(record.operation_count);
        let positions = Vec::from_iter(versions.map(Cursor::from_record_version));
        let entries = source.ledger.read_entries(&realm, &positions, usize::MAX)?;
        let events = entries.into_iter().map(|stored| stored.entry.event).collect();
        Ok((head, Some(KeyUse(record, events))))
    };
    let (head, key_use) = reader.read_realm(state, realm, None, read).await?;
    let Some(KeyUse(IdempotencyRecord { fingerprint, expires_at, .. }, events)) = key_use else {
        return Ok(IdempotencyKeyResponse { head, transaction: None });
    };
    let link = events.first().and_then(|event| event.transaction.as_ref());
    let id = link.ok_or_else(|| ApiError::from_lost_realm(&realm))?.id;
    let event_ids = Vec::from_iter(events.iter().map(|event| event.compute_id()));
    // Only the station can certify a commit. An operation without its body only asks for its receipt.
    let submissions = events.into_iter().map(|event| Submission { event, body: None }).collect();
    let receipts =
        conclude_transaction(state.station.submit(client, submissions).await).map_err(|_| {
            reject!(StationUnavailable, "the station gave no receipts for transaction {id}")
        })?;
    let operations = build_receipts(event_ids, receipts);
    let transaction = Some(IdempotentTransaction { id, fingerprint, expires_at, operations });
    Ok(IdempotencyKeyResponse { head, transaction })
}

fn build_receipts(event_ids: Vec<EventId>, receipts: Vec<Receipt>) -> Vec<OperationReceipt> {
    let build_receipt = |(event_id, receipt): (_, Receipt)| OperationReceipt {
        event_id,
        cursor: receipt.get_cursor(),
        receipt: Box::new(receipt),
    };
    event_ids.into_iter().zip(receipts).map(build_receipt).collect()
}
