//! Estimates the size of an import that begins only after its transfer has committed, which cannot be undone.

use std::time::{Duration, Instant};

use realmlog_ledger::{BodyStatus, Ledger, LedgerError, allow_remote_wait};
use realmlog_protocol::limits::MAX_BODY_BYTES;
use realmlog_protocol::{Action, Cursor, Entry, RealmId, Rejection, Timestamp, reject, require};
use realmlog_store::disk::WriteClass;

use crate::errors::convert_ledger_error;
use crate::node::Node;

/// Keeps the acceptance of a long log within the timeout of a request to the leader.
const SCAN_TIMEOUT: Duration = Duration::from_secs(1);
/// Those of the first `MIN_SAMPLE_COUNT` samples that have not been read by then count as empty.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_SAMPLE_COUNT: u64 = 32;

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
        let expiry_cutoff = self.peers.get().map_or(0, |peers| peers.find_expiry_cutoff(&realm));
        let measure = move || {
            let free_bytes = measure_free_space(&governed, &realm)?;
            let usage = mirror.get_realm_usage(&realm).unwrap_or_default();
            // The import stores at most the bodies that the mirror has received or counts as missing.
            let missing_bytes = usage.missing_body_count.saturating_mul(MAX_BODY_BYTES as u64);
            let max_bytes = usage.get_total_bytes().saturating_add(missing_bytes);
            if max_bytes <= free_bytes {
                return Ok((max_bytes, free_bytes));
            }
            let estimate =
                allow_remote_wait((), || measure_import(&mirror, &realm, expiry_cutoff))?;
            Ok((estimate.min(max_bytes), free_bytes))
        };
        let result = tokio::task::spawn_blocking(measure).await;
        let (import_bytes, free_bytes) =
            result.map_err(|error| reject!(Internal, "{error}"))?.map_err(convert_ledger_error)?;
        require!(
            import_bytes <= free_bytes,
            LimitExceeded,
            "realm {realm} needs about {import_bytes} bytes, and storage.disk_budget leaves {free_bytes} for an import; raise the budget or add an archive"
        );
        Ok(())
    }
}

/// Returns the bytes that an import of `realm` stores. The mirror's own count lacks the bodies of foreign
/// circles, and includes erased ones. A log that cannot be read in time is extrapolated.
pub(super) fn measure_import(
    mirror: &Ledger,
    realm: &RealmId,
    expiry_cutoff: Timestamp,
) -> Result<u64, LedgerError> {
    let (commit_count, start_time) = (mirror.get_commit_count(realm), Instant::now());
    let (mut sample_count, mut sampled_bytes) = (0, 0);
    for number in list_interleaved_numbers(commit_count) {
        let timeout = if sample_count < MIN_SAMPLE_COUNT { SAMPLE_TIMEOUT } else { SCAN_TIMEOUT };
        if start_time.elapsed() >= timeout {
            break;
        }
        sampled_bytes += measure_commit(mirror, realm, number, expiry_cutoff)?;
        sample_count += 1;
    }
    let divisor = sample_count.max(MIN_SAMPLE_COUNT.min(commit_count)).max(1);
    let body_bytes = u128::from(sampled_bytes) * u128::from(commit_count) / u128::from(divisor);
    Ok(mirror.get_realm_usage(realm).unwrap_or_default().commit_bytes + body_bytes as u64)
}

/// Yields `0..count` in steps near the golden ratio, so that each prefix is spread over the whole range.
fn list_interleaved_numbers(count: u64) -> impl Iterator<Item = u64> {
    let step = (count as f64 * 0.618_033_988_749_895) as u64;
    let (mut cycle_start, mut next_number) = (0, 0);
    (0..count).map(move |_| {
        let number = next_number;
        next_number = (number + step) % count;
        if next_number == cycle_start {
            cycle_start += 1;
            next_number = cycle_start;
        }
        number
    })
}

/// Returns the bytes of the bodies of commit `number` that the mirror holds or the station can supply.
fn measure_commit(
    mirror: &Ledger,
    realm: &RealmId,
    number: u64,
    expiry_cutoff: Timestamp,
) -> Result<u64, LedgerError> {
    let Some(commit) = mirror.read_commit(realm, number)? else { return Ok(0) };
    let mut byte_count = 0;
    for ((entry_index, Entry { event, .. }), body) in (0..).zip(&commit.entries).zip(&commit.bodies)
    {
        let is_erased = || -> Result<bool, LedgerError> {
            let stored = mirror.read_entry(realm, Cursor { commit_number: number, entry_index })?;
            Ok(match stored.map(|stored| stored.body) {
                Some(BodyStatus::Redacted) => true,
                // The station may have a message that the mirror's retention has removed.
                Some(BodyStatus::Gone) => mirror.get_message_retention().is_none(),
                _ => false,
            })
        };
        let is_expired = matches!(event.action, Action::MessagePost | Action::MessageEdit(_))
            && commit.header.timestamp < expiry_cutoff;
        if let Some(digest) = event.body
            && (body.is_some() || !(is_expired || is_erased()?))
        {
            byte_count += u64::from(digest.length);
        }
    }
    Ok(byte_count)
}

/// Returns the bytes that the other realms of `governed` leave for an import of `realm`.
pub(super) fn measure_free_space(governed: &Ledger, realm: &RealmId) -> Result<u64, LedgerError> {
    let heads = governed.list_heads().into_iter().filter(|head| head.realm != *realm);
    let usages = heads.filter_map(|head| governed.get_realm_usage(&head.realm));
    // The sum includes expired bodies, and the files include released realms until a compaction.
    let realm_bytes: u64 = usages.map(|usage| usage.get_total_bytes()).sum();
    let used_bytes = realm_bytes.min(governed.measure_disk_usage()?);
    Ok(governed.get_disk_budget().get_class_limit(WriteClass::Bulk).saturating_sub(used_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interleaved_numbers_cover_the_range_once() {
        for count in 0..200 {
            let mut numbers = Vec::from_iter(list_interleaved_numbers(count));
            numbers.sort_unstable();
            assert_eq!(numbers, Vec::from_iter(0..count));
        }
    }
}
