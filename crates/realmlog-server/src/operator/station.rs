//! The routes under `/operator/station`: keys, transfers, backup and recovery.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use bytes::Bytes;
use parking_lot::Mutex;
use realmlog_protocol::{
    ErrorCode, KeyEpoch, RealmId, Rejection, Resume, Signed, StationIdentity, Transfer, encode,
    reject,
};
use realmlog_station::{MissingBodies, Reopening};
use realmlog_transport::MemberList;
use serde::Deserialize;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::routes::{NodeState, RouteError, RouteResult, run_blocking};
use super::transfer_retention::check_transferred_retention;
use crate::backup::write_backup;
use crate::backup_time::{record_backup_start, record_backup_time};
use crate::identity::StationSecret;
use crate::node::Node;

/// Chunks of a backup that wait for a slow client.
const MAX_BUFFERED_CHUNKS: usize = 4;
/// A backup postpones erasure, so it fails if its client reads nothing for this long.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(60);
/// A station that has just started is connected, and has enabled its version, within this time.
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPTANCE_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) fn build_routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/status", get(async |State(node): NodeState| Json(node.station.get_status())))
        .route("/identity", get(get_identity))
        .route("/key", post(install_key).layer(Extension(Arc::new(Mutex::new(())))))
        .route("/key-check", post(check_key))
        .route("/resume", post(submit_resume))
        .route("/proofs/{realm}", get(get_proof))
        .route("/transfer-acceptance", post(accept_transfer))
        .route("/transfer-body-skip", post(skip_transferred_bodies))
        .route("/transfer-confirmation", post(confirm_transfer))
        .route("/state-acceptance", post(accept_state))
        .route("/backup", get(stream_backup))
        .route("/backup-confirmation", post(confirm_backup))
        .route("/data-loss", post(declare_data_loss))
        .route("/archive-skip", post(skip_archive_failure))
        .route("/member-list", post(accept_member_list))
        .route("/recovery-skip", post(skip_unreachable_organizations))
        .route("/reopening", post(reopen_realms))
        .route("/missing-bodies", get(list_missing_bodies))
}

async fn get_identity(State(node): NodeState) -> Json<StationIdentity> {
    let installed = node.station.get_installed_identity();
    let committed = node.station.read_control_state(|control| control.get_identity().cloned());
    let is_newer = |committed: &StationIdentity| {
        committed.certificate.key_epoch > installed.certificate.key_epoch
    };
    Json(committed.filter(is_newer).unwrap_or(installed))
}

async fn check_key(State(node): NodeState, Json(secret): Json<StationSecret>) -> RouteResult<()> {
    Ok(Json(node.station.check_new_keys(&secret.to_station_keys())?))
}

/// `lock` keeps the key file equal to the key in memory when two installations overlap.
async fn install_key(
    State(node): NodeState,
    Extension(lock): Extension<Arc<Mutex<()>>>,
    Json(secret): Json<StationSecret>,
) -> RouteResult<()> {
    let install = move || {
        let (_guard, keys) = (lock.lock(), secret.to_station_keys());
        if let Err(rejection) = node.station.check_new_keys(&keys) {
            return Ok(Err(rejection));
        }
        node.config.identity().save_station_secret(&secret)?;
        tracing::info!(key_epoch = %secret.identity.certificate.key_epoch, "installed a station key");
        Ok(node.station.install_keys(keys))
    };
    Ok(Json(run_blocking(install).await??))
}

async fn submit_resume(
    State(node): NodeState,
    Json(resume): Json<Signed<Resume>>,
) -> RouteResult<()> {
    node.federation.submit_resume(resume).map_err(|error| reject!(InvalidRequest, "{error}"))?;
    Ok(Json(run_blocking(move || Ok(node.ledgers.mirror.sync().map(drop)?)).await?))
}

/// Returns the Borsh encoding of the proof that the realm's station misbehaved.
async fn get_proof(
    State(node): NodeState,
    Path(realm): Path<RealmId>,
) -> Result<Vec<u8>, RouteError> {
    let proof = node.federation.list_proofs().into_iter().find(|(id, _)| *id == realm);
    let (_, proof) = proof.ok_or_else(|| {
        reject!(NotFound, "this node has no misbehaviour proof for realm {realm}")
    })?;
    Ok(encode(&proof))
}

#[derive(Deserialize)]
struct AcceptanceQuery {
    #[serde(default)]
    shorten_retention: bool,
}

async fn accept_transfer(
    State(node): NodeState,
    Query(query): Query<AcceptanceQuery>,
    Json(realm): Json<RealmId>,
) -> RouteResult<Transfer> {
    node.station.wait_for_transferable_state(&realm).await?;
    if !query.shorten_retention {
        check_transferred_retention(&node, &realm).await?;
    }
    let deadline = Instant::now() + ACCEPTANCE_TIMEOUT;
    loop {
        match node.station.accept_transfer(realm).await {
            Err(Rejection {
                code: ErrorCode::UpgradeRequired | ErrorCode::StationUnavailable,
                ..
            }) if Instant::now() < deadline => sleep(ACCEPTANCE_RETRY_DELAY).await,
            result => return Ok(Json(result?)),
        }
    }
}

async fn skip_transferred_bodies(
    State(node): NodeState,
    Json(realm): Json<RealmId>,
) -> RouteResult<()> {
    Ok(Json(node.station.skip_transferred_bodies(realm).await?))
}

async fn confirm_transfer(
    State(node): NodeState,
    Json((realm, hash)): Json<(RealmId, realmlog_protocol::Hash)>,
) -> RouteResult<String> {
    let station = node.station.confirm_late_transfer(realm, hash).await?;
    tracing::warn!(%realm, %hash, %station, "an operator has confirmed a late transfer");
    Ok(Json(node.get_organization_name(&station)))
}

async fn accept_state(State(node): NodeState, Json(realm): Json<RealmId>) -> RouteResult<u64> {
    let commit_number = node.station.accept_state(realm).await?;
    tracing::warn!(%realm, commit_number, "an operator has accepted this node's state of a realm");
    Ok(Json(commit_number))
}

async fn declare_data_loss(
    State(node): NodeState,
    Json(new_key_epoch): Json<KeyEpoch>,
) -> RouteResult<()> {
    let record = node.transport.directory().get_own_organization();
    let voters: Vec<_> = record.nodes.iter().map(|address| address.index).collect();
    tracing::warn!("an operator has declared that the station lost data");
    Ok(Json(node.station.declare_data_loss(&voters, new_key_epoch).await?))
}

#[derive(Deserialize)]
struct ArchiveSkipQuery {
    read_timeout_seconds: Option<u32>,
}

async fn skip_archive_failure(
    State(node): NodeState,
    Query(query): Query<ArchiveSkipQuery>,
) -> RouteResult<()> {
    tracing::warn!("an operator has given up what the recovery cannot read from the archive");
    Ok(Json(node.station.skip_archive_failure(query.read_timeout_seconds).await?))
}

async fn accept_member_list(
    State(node): NodeState,
    Json(list): Json<Signed<MemberList>>,
) -> RouteResult<()> {
    Ok(Json(node.station.accept_member_list(list).await?))
}

async fn skip_unreachable_organizations(State(node): NodeState) -> RouteResult<()> {
    Ok(Json(node.station.skip_unreachable_organizations().await?))
}

async fn list_missing_bodies(State(node): NodeState) -> RouteResult<Vec<MissingBodies>> {
    Ok(Json(node.station.list_missing_bodies().await?))
}

async fn reopen_realms(
    State(node): NodeState,
    Json(reopening): Json<Reopening>,
) -> RouteResult<()> {
    tracing::warn!(?reopening, "an operator has opened realms that may lack commits");
    Ok(Json(node.station.reopen_realms(reopening).await?))
}

#[derive(Deserialize)]
struct BackupQuery {
    /// Distinguishes backups with the same station time. The confirmation repeats it.
    id: Option<u64>,
    #[serde(default)]
    skip_scrub: bool,
}

async fn stream_backup(
    State(node): NodeState,
    Query(query): Query<BackupQuery>,
) -> Result<Body, RouteError> {
    let consensus = node.station.get_consensus();
    let erasure_suspension = node.ledgers.governed.suspend_erasure();
    let write_checkpoint = async {
        let barrier = consensus.wait_for_read_barrier().await?;
        record_backup_start(&node, (barrier.time_ms, query.id), query.skip_scrub).await;
        consensus.compact_log().await.map(|()| barrier.time_ms)
    };
    let hint =
        "to save the data of a station without a leader, stop the node and copy its data_directory";
    let time = write_checkpoint.await.map_err(|error| {
        reject!(StationUnavailable, "cannot write a checkpoint: {error}; {hint}")
    })?;
    let (organization, ledger) = (node.station.get_organization(), node.ledgers.governed.clone());
    let export_files = move || {
        let files = ledger.export_checkpoint()?;
        drop(erasure_suspension);
        if !query.skip_scrub {
            let hint = "the scrub failed; back up another node, or pass --skip-scrub";
            ledger.scrub_files(drop).context(hint)?;
        }
        Ok(files)
    };
    let files = run_blocking(export_files).await?;
    let (sender, mut receiver) = mpsc::channel(MAX_BUFFERED_CHUNKS);
    tokio::task::spawn_blocking(move || {
        if let Err(error) = write_backup(ChunkWriter(sender.clone()), organization, time, files) {
            // This fails only if the client has gone.
            let _ = sender.blocking_send(Err(error));
        }
    });
    Ok(Body::from_stream(futures::stream::poll_fn(move |context| receiver.poll_recv(context))))
}

/// `time` is that of a backup that the client has stored and verified.
async fn confirm_backup(
    State(node): NodeState,
    Query(query): Query<BackupQuery>,
    Json(time): Json<realmlog_protocol::Timestamp>,
) -> RouteResult<()> {
    let result = record_backup_time(&node, (time, query.id)).await;
    node.federation.announce_backup();
    Ok(Json(result?))
}

/// Sends what a blocking thread writes to a response body.
struct ChunkWriter(mpsc::Sender<io::Result<Bytes>>);

impl Write for ChunkWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let send = self.0.send_timeout(Ok(Bytes::copy_from_slice(bytes)), CHUNK_TIMEOUT);
        Handle::current().block_on(send).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
