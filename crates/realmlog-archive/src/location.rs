//! Checks that a node's configured location is the station's archive, before the node changes it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::archive::{Archive, Session};
use crate::error::{ArchiveError, Result};
use crate::volume::{Part, VOLUMES_PER_GROUP, VolumeId};

/// The object that marks a location as the archive although it has no listed volume.
const ACCEPTANCE_NAME: &str = "accepted-location";
const MIN_READ_RETRIES: usize = 2;
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(500);

impl Archive {
    /// Lets the station continue its archive in this node's location, also without its volumes.
    pub async fn accept_location(self: &Arc<Self>) -> Result<()> {
        self.run_job(async |session| {
            session.archive.objects.create_location().await?;
            session.archive.objects.write_object(ACCEPTANCE_NAME, ACCEPTANCE_NAME.into()).await
        })
        .await
    }

    /// Fails unless this node's location is reachable and is the station's archive.
    pub async fn check_location(self: &Arc<Self>) -> Result<()> {
        self.run_job(async |session| session.check_location().await).await
    }

    /// Fails if the whole store is unreachable or has no volume.
    pub async fn require_volumes(self: &Arc<Self>) -> Result<()> {
        self.run_job(async |session| session.archive.objects.require_volumes().await).await
    }

    /// Returns whether neither the catalog nor the location has a volume.
    pub async fn is_unused(self: &Arc<Self>) -> Result<bool> {
        self.run_job(async |session| {
            Ok(session.catalog.volume_count == 0 && !session.archive.objects.has_groups().await?)
        })
        .await
    }

    /// Fails unless the node `node_index`, which is this one, can write to the station's archive.
    pub async fn check_write_access(self: &Arc<Self>, node_index: u64) -> Result<()> {
        self.run_job(async move |session| {
            session.prepare_location().await?;
            let name = format!("probe-{node_index}");
            session.archive.objects.write_object(&name, name.clone().into()).await?;
            session.archive.objects.delete_object(&name).await
        })
        .await
    }

    /// Returns whether this node's location has the object `name`.
    pub async fn has_object(self: &Arc<Self>, name: String) -> Result<bool> {
        self.run_job(async move |session| session.archive.objects.has_object(&name).await).await
    }
}

impl Session {
    /// Runs `read`, and reports the object `name` as damaged if it keeps failing for `timeout` while
    /// the store answers. [`ArchiveError::Unreachable`] therefore means that the whole store fails.
    pub async fn retry_read<T>(
        &self,
        name: &str,
        timeout: Duration,
        read: impl AsyncFn() -> Result<T>,
    ) -> Result<T> {
        let (mut retry_count, start_time) = (0, Instant::now());
        let mut has_met_damage = false;
        loop {
            let error = match read().await {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            self.archive.objects.require_volumes().await?;
            let ArchiveError::Unreachable(cause) = error else {
                // The store may have been mounted again between the first read and the check.
                if std::mem::replace(&mut has_met_damage, true) {
                    return Err(error);
                }
                continue;
            };
            let failed_reads = &self.archive.objects.failed_reads;
            let has_timed_out = retry_count >= MIN_READ_RETRIES && start_time.elapsed() >= timeout;
            if has_timed_out {
                failed_reads.record_retries(&cause, start_time.elapsed());
            }
            if has_timed_out || failed_reads.has_timed_out(&cause, timeout) {
                return Err(ArchiveError::damaged(name, format!("is inaccessible: {cause}")));
            }
            retry_count += 1;
            tokio::time::sleep(READ_RETRY_INTERVAL).await;
        }
    }

    /// Like [`Self::check_location`], and creates the location of the first volume.
    pub async fn prepare_location(&self) -> Result<()> {
        match self.catalog.volume_count {
            0 => self.archive.objects.create_location().await,
            _ => self.check_location().await,
        }
    }

    /// Fails if the store is unreachable, or the catalog has volumes and the location has none of them.
    pub async fn check_location(&self) -> Result<()> {
        let (objects, volume_count) = (&self.archive.objects, self.catalog.volume_count);
        let Some(last) = self.read_last_volume()? else { return objects.check_access().await };
        if objects.has_object(&last.get_name(Part::Manifest)).await?
            || objects.has_object(ACCEPTANCE_NAME).await?
        {
            return Ok(());
        }
        for group in (0..volume_count.div_ceil(VOLUMES_PER_GROUP)).rev() {
            let name = VolumeId::format_group_name(group * VOLUMES_PER_GROUP);
            for id in self.list_attempts(&name).await?.keys() {
                if self.is_listed(id)? {
                    return Ok(());
                }
            }
        }
        Err(ArchiveError::Unreachable(format!(
            "its location has none of the station's {volume_count} volumes; mount it or correct [archive], or, if they are lost, run `realmlog archive verify --accept-empty-location`"
        )))
    }
}
