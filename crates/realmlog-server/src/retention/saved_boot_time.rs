//! Lets a node measure the steps that the clocks have made while it was stopped, within one boot.

use std::path::PathBuf;

use realmlog_client::files::write_private_file;
use realmlog_consensus::{get_uptime_ms, read_boot_id};
use realmlog_protocol::{Timestamp, decode, encode};

use super::MIN_CLOCK_STEP_MS;

/// The time by the station's clocks at which this machine has booted. A stale or damaged value looks
/// like a step, which only postpones expiry.
pub(super) struct SavedBootTime {
    path: PathBuf,
    /// `None` unless the file is of this boot.
    boot_time: Option<Timestamp>,
}

impl SavedBootTime {
    pub fn read(path: PathBuf) -> Self {
        let content = std::fs::read(&path).unwrap_or_default();
        let saved = decode::<(u32, Timestamp)>(&content).ok();
        let boot_time = saved.filter(|(id, _)| *id == read_boot_id()).map(|(_, time)| time);
        Self { path, boot_time }
    }

    /// Returns the time that the clocks would show without a step since the last [`Self::update`].
    pub fn compute_expected_time(&self) -> Option<Timestamp> {
        Some(self.boot_time?.checked_add(get_uptime_ms())?).filter(|time| *time < u64::MAX / 2)
    }

    /// Saves that the clocks show `time` now. After a failure, the next call repeats the write.
    pub async fn update(&mut self, time: Timestamp) {
        let boot_time = time.saturating_sub(get_uptime_ms());
        if self.boot_time.is_some_and(|saved| saved.abs_diff(boot_time) < MIN_CLOCK_STEP_MS / 4) {
            return;
        }
        let (path, content) = (self.path.clone(), encode(&(read_boot_id(), boot_time)));
        let write = tokio::task::spawn_blocking(move || write_private_file(&path, &content));
        if let Ok(Ok(())) = write.await {
            self.boot_time = Some(boot_time);
        }
    }
}
