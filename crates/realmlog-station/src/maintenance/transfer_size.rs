//! Refuses to accept a realm whose import could not end. A committed transfer cannot be undone.

use std::time::{Duration, Instant};

use realmlog_ledger::{Ledger, LedgerError};
use realmlog_protocol::{Cursor, RealmId, Rejection, reject, require};
use realmlog_store::disk::WriteClass;

use crate::errors::convert_ledger_error;
use crate::node::Node;

/// Keeps the acceptance of a long log within the timeout of a request to the leader.
const SCAN_TIMEOUT: Duration = Duration::from_secs(1);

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
        let measure =
            move || Ok((measure_import(&mirror, &realm)?, measure_room(&governed, &realm)?));
        let result = tokio::task::spawn_blocking(measure).await;
        let (import_bytes, room_bytes) =
            result.map_err(|error| reject!(Internal, "{error}"))?.map_err(convert_ledger_error)?;
        require!(
            import_bytes <= room_bytes,
            LimitExceeded,
            "realm {realm} needs {import_bytes} bytes, and storage.disk_budget leaves {room_bytes} for an import; raise the budget or add an archive"
        );
        Ok(())
    }
}

/// Returns the bytes of `realm`, without the missing bodies of dropped commits and of those that the
/// scan does not reach. With `message_retention`, any body may expire, so none counts.
fn measure_import(mirror: &Ledger, realm: &RealmId) -> Result<u64, LedgerError> {
    let usage = mirror.get_realm_usage(realm).unwrap_or_default();
    if mirror.get_message_retention().is_some() {
        return Ok(usage.commit_bytes);
    }
    let (mut byte_count, start_time) = (usage.get_total_bytes(), Instant::now());
    let mut start = Cursor { commit_number: mirror.count_remote_commits(realm), entry_index: 0 };
    while usage.missing_body_count > 0
        && start.commit_number < mirror.get_commit_count(realm)
        && start_time.elapsed() < SCAN_TIMEOUT
    {
        let page = mirror.list_missing_bodies(realm, start, |_| true)?;
        byte_count += page.bodies.iter().map(|body| u64::from(body.digest.length)).sum::<u64>();
        start = page.next;
    }
    Ok(byte_count)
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
