//! The node's disk use, by directory and by realm.

use std::cmp::Reverse;

use axum::Json;
use axum::extract::State;
use realmlog_ledger::{Ledger, LedgerKind, RealmUsage};
use realmlog_protocol::{OrganizationId, RealmId};
use serde::{Deserialize, Serialize};

use super::routes::{NodeState, RouteResult, run_blocking};
use crate::disk_budget::measure_path;

/// The response of `GET /operator/disk`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskUsage {
    /// Allocated bytes of the Raft log.
    pub raft_bytes: u64,
    /// Allocated bytes of the governed ledger.
    pub governed_bytes: u64,
    /// Allocated bytes of the mirror ledger.
    pub mirror_bytes: u64,
    /// Allocated bytes of the rest of the data directory, mostly the revocation index.
    pub other_bytes: u64,
    /// The disk budget, or what the file system has room for if that is less.
    #[serde(default)]
    pub budget_bytes: u64,
    /// The length of the station's archive, which is not on this node.
    #[serde(default)]
    pub archived_bytes: u64,
    /// Largest first.
    pub realms: Vec<RealmDiskUsage>,
}

/// One realm's share of a ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RealmDiskUsage {
    /// The realm's id.
    pub realm: RealmId,
    /// The realm's station.
    pub station: OrganizationId,
    /// Whether this is the copy in the governed ledger.
    pub is_governed: bool,
    /// The events in the realm's log.
    pub event_count: u64,
    /// The realm's bytes.
    #[serde(flatten)]
    pub usage: RealmUsage,
}

pub(super) async fn get_disk_usage(State(node): NodeState) -> RouteResult<DiskUsage> {
    let usage = run_blocking(move || {
        let (governed, mirror) = (&node.ledgers.governed, &node.ledgers.mirror);
        let mut realms: Vec<_> =
            list_realm_usage(governed).chain(list_realm_usage(mirror)).collect();
        realms.sort_by_key(|realm| (Reverse(realm.usage.get_total_bytes()), realm.realm));
        let raft_bytes = measure_path(&node.config.raft_directory())?;
        let (governed_bytes, mirror_bytes) =
            (governed.measure_disk_usage()?, mirror.measure_disk_usage()?);
        let total_bytes = measure_path(&node.config.data_directory)?;
        let other_bytes = total_bytes.saturating_sub(raft_bytes + governed_bytes + mirror_bytes);
        let archived_bytes = realmlog_archive::Catalog::read(governed).byte_count;
        let budget_bytes = node.disk.get_budget().get_limit_bytes();
        Ok(DiskUsage {
            raft_bytes,
            governed_bytes,
            mirror_bytes,
            other_bytes,
            budget_bytes,
            archived_bytes,
            realms,
        })
    });
    Ok(Json(usage.await?))
}

fn list_realm_usage(ledger: &Ledger) -> impl Iterator<Item = RealmDiskUsage> {
    ledger.list_heads().into_iter().filter_map(|head| {
        Some(RealmDiskUsage {
            realm: head.realm,
            station: head.station,
            is_governed: ledger.get_kind() == LedgerKind::Governed,
            event_count: head.event_count,
            usage: ledger.get_realm_usage(&head.realm)?,
        })
    })
}
