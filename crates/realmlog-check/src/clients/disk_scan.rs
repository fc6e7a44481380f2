//! Finds message bodies in the nodes' files and archives, once redacted and expired ones have had time to go.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use memchr::memmem;
use tokio::time::sleep;

use super::Workload;
use super::messages::{CONTENT_MARKER, parse_serial_number};
use crate::archives::get_archive_directory;
use crate::deployment::{StorageSettings, list_files};
use crate::history::{NodeIndex, Record, SECOND, Time};

/// The bound of `docs/storage.md` for ledgers and for a Raft log with frequent checkpoints, plus
/// the maintenance pass in which retention first sees a body.
const MAX_ERASURE_TIME: Time = 80 * SECOND;
/// The same for a Raft log with default checkpoints. No run waits for it.
const MAX_DEFAULT_LOG_ERASURE_TIME: Time = 660 * SECOND;
/// The run waits only for bodies that were due this long before the load ended, which is one
/// maintenance interval. Most are then gone already.
const MIN_AWAITED_AGE: Time = 10 * SECOND;
const SCAN_INTERVAL: Duration = Duration::from_secs(2);

impl Workload {
    /// Records the bodies in the files of each node on this machine.
    pub async fn record_stored_bodies(&self, settings: &StorageSettings) -> Result<()> {
        let started_at = self.api.recorder.get_time();
        let max_due_time = started_at.saturating_sub(MIN_AWAITED_AGE);
        for (organization, node) in self.api.list_nodes() {
            let retention = settings.get_retention(organization);
            let deadline = started_at + retention.unwrap_or_default() + MAX_ERASURE_TIME;
            while self.api.nodes[node].spec().is_local {
                let time = self.api.recorder.get_time();
                let scans = self.scan_files(organization, node, settings)?;
                let mut awaited_numbers =
                    scans.iter().filter(|scan| scan.0 == MAX_ERASURE_TIME).flat_map(|scan| &scan.1);
                let is_due = |number: &u64| {
                    let due_time = self.find_erasure_time(organization, *number, retention);
                    due_time.is_some_and(|due_time| due_time < max_due_time)
                };
                if time > deadline || !awaited_numbers.any(is_due) {
                    for (max_erasure_time, numbers) in scans {
                        let serial_numbers = numbers.into_iter().collect();
                        let record =
                            Record::BodiesOnDisk { node, time, max_erasure_time, serial_numbers };
                        self.api.recorder.add_record(record);
                    }
                    break;
                }
                sleep(SCAN_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Returns from when `organization` has to erase the body with `serial_number`.
    fn find_erasure_time(
        &self,
        organization: usize,
        serial_number: u64,
        retention: Option<Time>,
    ) -> Option<Time> {
        let messages = self.messages.lock();
        let body = messages.bodies.get(&serial_number)?;
        let realm = self.realms.iter().find(|realm| realm.id == body.realm)?;
        let redacted_at = messages
            .find_redaction_time(body)
            .filter(|_| realm.is_following(organization))
            .map(|time| time.max(body.confirmed_at));
        redacted_at.into_iter().chain(retention.map(|age| body.confirmed_at + age)).min()
    }

    /// Returns the erasure bound and the serial numbers of the Raft log, and of all other files.
    fn scan_files(
        &self,
        organization: usize,
        node: NodeIndex,
        settings: &StorageSettings,
    ) -> Result<[(Time, BTreeSet<u64>); 2]> {
        let log_erasure_time = match settings.has_frequent_checkpoints {
            true => MAX_ERASURE_TIME,
            false => MAX_DEFAULT_LOG_ERASURE_TIME,
        };
        let mut scans = [log_erasure_time, MAX_ERASURE_TIME].map(|time| (time, BTreeSet::new()));
        let node = &self.api.nodes[node];
        let directories =
            [node.data_directory(), get_archive_directory(&self.api.organizations[organization])];
        for path in directories.iter().flat_map(|directory| list_files(directory)) {
            let is_ledger = !path.starts_with(node.data_directory().join("raft"));
            // The node may delete a file at any time.
            let content = fs::read(path).unwrap_or_default();
            let offsets = memmem::find_iter(&content, CONTENT_MARKER);
            let numbers = offsets.filter_map(|offset| parse_serial_number(&content[offset..]));
            scans[usize::from(is_ledger)].1.extend(numbers);
        }
        let has_retention = settings.retentions.iter().any(Option::is_some);
        ensure!(
            has_retention || scans.iter().any(|scan| !scan.1.is_empty()),
            "the scan found no body in the files of {node}"
        );
        Ok(scans)
    }
}
