//! Replaces the message bodies of volumes past `message_retention` by tombstones.

use std::collections::BTreeSet;

use realmlog_protocol::Timestamp;

use crate::archive::Session;
use crate::catalog::CatalogUpdate;
use crate::error::{FirstDamage, Result};
use crate::volume::{Part, Volume};

const MAX_EXPIRED_VOLUMES_PER_UPDATE: u64 = 256;

/// The volumes that expire before an earlier one in the catalog, such as those of a transferred realm.
#[derive(Default)]
pub(crate) struct ExpiryQueue {
    /// The cutoff time and the number of each one that this node has not expired.
    volumes: BTreeSet<(Timestamp, u64)>,
    scanned_volume_count: u64,
    /// Of the scanned volumes.
    max_cutoff_time: Timestamp,
}

impl Session {
    /// Returns the commit time before which messages are past retention. The last volume's write time
    /// is the fallback while the retention clock is unavailable.
    pub fn compute_expiry_time(&self) -> Result<Timestamp> {
        let write_time = self.read_last_volume()?.map_or(0, |last| last.write_time);
        let time = write_time.max(self.governed.read_retention_time().unwrap_or(0));
        Ok(self.governed.get_retention_policy().compute_cutoff(time))
    }

    pub fn is_past_retention(&self, volume: &Volume, time: Timestamp) -> bool {
        volume.cutoff_time < self.governed.get_retention_policy().compute_cutoff(time)
    }

    pub async fn needs_tombstone(&self, volume: &Volume) -> Result<bool> {
        if volume.lengths[Part::Messages as usize] == 0 {
            return Ok(false);
        }
        let (name, tombstone) = (volume.get_name(Part::Messages), volume.compute_tombstone());
        let start = self.archive.objects.read_range(&name, 0..tombstone.len() as u64).await;
        Ok(FirstDamage::default().tolerate(start)? != tombstone[..])
    }

    /// Replaces the expired messages of `volume`.
    pub async fn write_tombstone(&self, volume: &Volume) -> Result<()> {
        let (name, objects) = (volume.get_name(Part::Messages), &self.archive.objects);
        let replace_object = || objects.replace_object(&name, volume.compute_tombstone().to_vec());
        if replace_object().await.is_err() {
            // A full store has room for the tombstone only without the messages.
            objects.delete_object(&name).await?;
            replace_object().await?;
        }
        Ok(())
    }

    /// Deletes the message bodies of the volumes that are past retention at `time`. The update
    /// ends before the first volume whose failure it records in `damage`.
    pub async fn expire_messages(
        &self,
        time: Timestamp,
        damage: &FirstDamage,
    ) -> Result<Option<CatalogUpdate>> {
        let first_number = self.catalog.expired_volume_count;
        let (mut numbers, mut byte_count) = (first_number..first_number, 0);
        for number in first_number..self.catalog.volume_count {
            let volume = self.read_volume(number)?;
            if !self.is_past_retention(&volume, time)
                || numbers.end - first_number == MAX_EXPIRED_VOLUMES_PER_UPDATE
            {
                break;
            }
            let result = self.expire_volume(&volume).await;
            if result.is_ok() && numbers.end == number {
                byte_count += volume.lengths[Part::Messages as usize];
                numbers.end += 1;
            }
            self.tolerate_failure(damage, result).await?;
        }
        if numbers.is_empty() {
            return self.expire_queued_volumes(time, damage).await.map(|()| None);
        }
        Ok(Some(CatalogUpdate::ExpireMessages { numbers, byte_count }))
    }

    async fn expire_volume(&self, volume: &Volume) -> Result<()> {
        match self.needs_tombstone(volume).await {
            Ok(false) => Ok(()),
            _ => self.write_tombstone(volume).await,
        }
    }

    /// The catalog records only a prefix of expired volumes. Beyond it, readers find the tombstones.
    async fn expire_queued_volumes(&self, time: Timestamp, damage: &FirstDamage) -> Result<()> {
        if self.governed.get_message_retention().is_none() {
            return Ok(());
        }
        for key @ (_, number) in self.update_expiry_queue()? {
            let volume = self.read_volume(number)?;
            if !self.is_past_retention(&volume, time) {
                break;
            }
            let result = self.expire_volume(&volume).await;
            if result.is_ok() {
                self.archive.expiry_queue.lock().volumes.remove(&key);
            }
            self.tolerate_failure(damage, result).await?;
        }
        Ok(())
    }

    /// Scans the new volumes of the catalog, and returns [`ExpiryQueue::volumes`].
    fn update_expiry_queue(&self) -> Result<BTreeSet<(Timestamp, u64)>> {
        let mut queue = self.archive.expiry_queue.lock();
        let numbers = self.catalog.expired_volume_count..self.catalog.volume_count;
        for number in numbers.start.max(queue.scanned_volume_count)..numbers.end {
            let Volume { cutoff_time, lengths, .. } = self.read_volume(number)?;
            if cutoff_time < queue.max_cutoff_time && lengths[Part::Messages as usize] > 0 {
                queue.volumes.insert((cutoff_time, number));
            }
            queue.max_cutoff_time = queue.max_cutoff_time.max(cutoff_time);
        }
        queue.scanned_volume_count = numbers.end;
        queue.volumes.retain(|(_, number)| numbers.contains(number));
        Ok(queue.volumes.clone())
    }
}
