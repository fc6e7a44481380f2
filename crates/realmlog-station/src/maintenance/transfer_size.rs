//! Refuses to accept a realm whose import could not end. A committed transfer cannot be undone.

use std::time::{Duration, Instant};

use realmlog_ledger::{Ledger, LedgerError, allow_remote_wait};
use realmlog_protocol::{RealmId, Rejection, reject, require};
use realmlog_store::disk::WriteClass;

use crate::errors::convert_ledger_error;
use crate::node::Node;

/// The commits that have not been sampled by then count as empty.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(30);
const SAMPLE_COUNT: u64 = 32;

impl Node {
    /// Fails if this station has no archive, and its disk budget cannot hold the mirrored `realm`
    /// beside the governed ones. Mirrors do not count, because the node drops them to make room.
    pub(super) async fn check_transfer_size(&self, realm: RealmId) -> Result<(), Rejection> {
        let (mirror, governed) = (self.ledgers.mirror.clone(), self.ledgers.governed.clone());
        if self.maintenance.archive.get().is_some()
            || mirror.get_head(&realm).is_none_or(|head| head.station == self.organization)
        {
            return Ok(());
        }
        let measure = move || {
            let room_bytes = measure_room(&governed, &realm)?;
            Ok((allow_remote_wait((), || measure_import(&mirror, &realm, room_bytes))?, room_bytes))
        };
        let result = tokio::task::spawn_blocking(measure).await;
        let (import_bytes, room_bytes) =
            result.map_err(|error| reject!(Internal, "{error}"))?.map_err(convert_ledger_error)?;
        require!(
            import_bytes <= room_bytes,
            LimitExceeded,
            "realm {realm} needs about {import_bytes} bytes, and storage.disk_budget leaves {room_bytes} for an import; raise the budget or add an archive"
        );
        Ok(())
    }
}

/// Estimates the bytes of `realm`, without the bodies of foreign circles. The mirror's count includes
/// erased bodies of dropped commits, so a sample must confirm a count above `room_bytes`.
fn measure_import(mirror: &Ledger, realm: &RealmId, room_bytes: u64) -> Result<u64, LedgerError> {
    let usage = mirror.get_realm_usage(realm).unwrap_or_default();
    // With `message_retention`, any body may expire.
    if usage.get_total_bytes() <= room_bytes || mirror.get_message_retention().is_some() {
        return Ok(usage.commit_bytes);
    }
    let commit_count = mirror.get_commit_count(realm);
    let (stride, start_time, mut sampled_bytes) =
        (commit_count.div_ceil(SAMPLE_COUNT).max(1), Instant::now(), 0);
    for number in (0..commit_count).step_by(stride as usize) {
        if start_time.elapsed() < SAMPLE_TIMEOUT
            && let Some(commit) = mirror.read_commit(realm, number)?
        {
            sampled_bytes +=
                commit.bodies.iter().flatten().map(|body| body.content.len() as u64).sum::<u64>();
        }
    }
    Ok(usage.commit_bytes + usage.body_bytes.min(sampled_bytes.saturating_mul(stride)))
}

/// Returns the bytes that the other realms of `governed` leave for an import of `realm`.
fn measure_room(governed: &Ledger, realm: &RealmId) -> Result<u64, LedgerError> {
    let heads = governed.list_heads().into_iter().filter(|head| head.realm != *realm);
    let usages = heads.filter_map(|head| governed.get_realm_usage(&head.realm));
    // The sum includes expired bodies, and the files include released realms until a compaction.
    let realm_bytes: u64 = usages.map(|usage| usage.get_total_bytes()).sum();
    let used_bytes = realm_bytes.min(governed.measure_disk_usage()?);
    Ok(governed.get_disk_budget().get_class_limit(WriteClass::Bulk).saturating_sub(used_bytes))
}
