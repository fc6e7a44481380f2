//! Stores each manifest as two equal objects, since it can hold the only archived copy of a grant, a
//! generation or a closed realm's redaction. Version 0.2.0 wrote only the first one.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;

use crate::archive::{Archive, Session};
use crate::error::{ArchiveError, Result};
use crate::manifest::Manifest;
use crate::volume::{Part, VOLUMES_PER_GROUP, VolumeId};

impl Archive {
    /// Writes each copy that the store does not list, and reports the volumes that have no intact
    /// manifest to copy. A backup can then still save what only those manifests held.
    pub async fn write_missing_manifest_copies(self: &Arc<Self>) -> Result<()> {
        self.run_job(async |session| {
            let volume_count = session.catalog.volume_count;
            session.check_location().await?;
            for first_number in (0..volume_count).step_by(VOLUMES_PER_GROUP as usize) {
                let group = VolumeId::format_group_name(first_number);
                let names =
                    BTreeSet::from_iter(session.archive.objects.list_objects(&group).await?);
                for number in first_number..volume_count.min(first_number + VOLUMES_PER_GROUP) {
                    let id = session.read_volume(number)?.id;
                    if !names.contains(&id.get_manifest_copy_name()) {
                        match session.repair_manifest_copy(id).await {
                            Err(error) if !error.is_transient() => {
                                session.archive.record_damage(number, &error)
                            }
                            result => result?,
                        }
                    }
                }
            }
            Ok(())
        })
        .await
    }
}

impl Session {
    /// Writes the copy first, so that every manifest has one.
    pub async fn write_manifest(&self, id: VolumeId, bytes: Bytes) -> Result<()> {
        self.archive.objects.write_object(&id.get_manifest_copy_name(), bytes.clone()).await?;
        self.archive.objects.write_object(&id.get_name(Part::Manifest), bytes).await
    }

    /// Reads the manifest of `id` or else its copy. Reports damage only if both are damaged.
    pub async fn read_manifest(&self, id: VolumeId) -> Result<Manifest> {
        let error = match self.read_manifest_object(id, &id.get_name(Part::Manifest)).await {
            Ok((manifest, _)) => return Ok(manifest),
            Err(error) => error,
        };
        match self.read_manifest_object(id, &id.get_manifest_copy_name()).await {
            Ok((manifest, _)) => Ok(manifest),
            Err(copy_error) if copy_error.is_transient() && !error.is_transient() => {
                Err(copy_error)
            }
            Err(_) => Err(error),
        }
    }

    /// Verifies the manifest of `id`, and replaces a damaged one by its copy.
    pub async fn repair_manifest(&self, id: VolumeId) -> Result<()> {
        self.repair_manifest_object(id, &id.get_name(Part::Manifest), &id.get_manifest_copy_name())
            .await
    }

    /// Writes the copy of the manifest of `id` unless it is intact.
    pub async fn repair_manifest_copy(&self, id: VolumeId) -> Result<()> {
        self.repair_manifest_object(id, &id.get_manifest_copy_name(), &id.get_name(Part::Manifest))
            .await
    }

    async fn repair_manifest_object(
        &self,
        id: VolumeId,
        name: &str,
        source_name: &str,
    ) -> Result<()> {
        let damage = match self.read_manifest_object(id, name).await {
            Err(damage @ ArchiveError::Damaged { .. }) => damage,
            result => return result.map(drop),
        };
        let (_, bytes) = match self.read_manifest_object(id, source_name).await {
            Err(ArchiveError::Damaged { .. }) => return Err(damage),
            result => result?,
        };
        self.archive.objects.replace_object(name, bytes.into()).await?;
        tracing::info!(%damage, source_name, "a manifest of the archive has been copied");
        Ok(())
    }

    async fn read_manifest_object(&self, id: VolumeId, name: &str) -> Result<(Manifest, Bytes)> {
        let bytes = self.archive.objects.read_object(name).await?;
        match Manifest::verify(self, id, &bytes) {
            Some(manifest) => Ok((manifest, bytes)),
            None => Err(ArchiveError::damaged(name, "is not signed by this station")),
        }
    }
}
