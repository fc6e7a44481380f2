//! The state of the station's archive, and its verification.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use realmlog_archive::{Archive, ArchiveReport, Catalog};
use realmlog_protocol::{Rejection, reject};
use serde::{Deserialize, Serialize};

use super::routes::{NodeState, RouteResult};
use super::{Finding, Severity};
use crate::node::Node;

/// The body of `POST /operator/archive/verification`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct VerificationRequest {
    /// Whether to delete the objects that the catalog does not list.
    pub removes_unlisted: bool,
    /// Whether the station may continue its archive in this node's location without any of its volumes.
    #[serde(default)]
    pub accepts_empty_location: bool,
}

fn get_archive(node: &Node) -> Result<&Arc<Archive>, Rejection> {
    node.archive.as_ref().ok_or_else(|| reject!(InvalidRequest, "node.toml has no [archive] table"))
}

pub(super) async fn take_over_archive(State(node): NodeState) -> RouteResult<()> {
    node.station.take_over_archive(get_archive(&node)?).await?;
    tracing::warn!("an operator has confirmed that this station owns the archive");
    Ok(Json(()))
}

pub(super) async fn verify_archive(
    State(node): NodeState,
    Json(request): Json<VerificationRequest>,
) -> RouteResult<ArchiveReport> {
    let archive = get_archive(&node)?;
    // A catalog that is behind would not list the newest volumes.
    node.station.read_authority().await?;
    let ownership = node.station.require_archive_ownership(archive).await;
    let key_epoch = node.station.read_control_state(|control| {
        control.get_identity().map(|identity| identity.certificate.key_epoch)
    });
    let (organization, mut heads) =
        (node.transport.local_node().organization, node.ledgers.mirror.list_heads());
    heads.retain(|head| head.station != organization);
    let mut moved_realms = node.station.list_released_realms();
    moved_realms.extend(heads.iter().map(|head| (head.realm, head.number)));
    let convert_error = |error| reject!(StorageUnavailable, "{error}");
    if let Err(rejection) = ownership {
        if request.removes_unlisted || request.accepts_empty_location {
            return Err(rejection.into());
        }
        let verify = archive.verify_volumes_read_only(key_epoch.unwrap_or_default(), moved_realms);
        let mut report = verify.await.map_err(convert_error)?;
        let has_pending_erasure = report.erased_object_count > 0;
        report.errors.extend((!has_pending_erasure).then(|| rejection.message.clone()));
        report.erasure_error = has_pending_erasure.then_some(rejection.message);
        return Ok(Json(report));
    }
    if request.accepts_empty_location {
        archive.accept_location().await.map_err(convert_error)?;
    }
    let mut report = archive
        .verify_volumes(key_epoch.unwrap_or_default(), request.removes_unlisted, moved_realms)
        .await
        .map_err(convert_error)?;
    let erasure = node.station.erase_unlisted_bodies(archive).await;
    report.erasure_error = erasure.err().map(|rejection| rejection.message);
    Ok(Json(report))
}

/// Reports nothing for a station without an archive.
pub(super) fn check_archive(node: &Node) -> Option<Finding> {
    let Catalog { volume_count, byte_count, .. } = Catalog::read(&node.ledgers.governed);
    let (severity, message) = match node.archive.as_ref().map(|archive| archive.get_error()) {
        None if volume_count == 0 => return None,
        None => (
            Severity::Failure,
            format!(
                "the station has archived {volume_count} volumes, but node.toml has no [archive] table"
            ),
        ),
        Some(Some(error)) => (Severity::Failure, error),
        Some(None) => {
            (Severity::Ok, format!("{volume_count} volumes hold {} MiB", byte_count >> 20))
        }
    };
    Some(Finding::new("archive", severity, message))
}
