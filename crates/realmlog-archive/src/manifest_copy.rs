//! Stores each manifest as two equal objects, since it can hold the only archived copy of a grant, a
//! generation or a closed realm's redaction. Version 0.2.0 wrote only the first one.

use bytes::Bytes;

use crate::archive::Session;
use crate::error::{ArchiveError, Result};
use crate::manifest::Manifest;
use crate::volume::{Part, VolumeId};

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
