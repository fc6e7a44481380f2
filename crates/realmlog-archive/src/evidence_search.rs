//! Finds evidence in any manifest of an adoption, also in a damaged one.
//!
//! An object's id is its hash, so the commit or the signed manifest that names it authenticates it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use realmlog_protocol::{EvidenceId, EvidenceObject, encode};

use crate::archive::{Archive, Session};
use crate::error::{FirstDamage, Result};
use crate::manifest::Manifest;
use crate::volume::{Part, VolumeId};

/// Bounds the work for an offset at which no object begins.
const MAX_OBJECT_BYTES: usize = 256 << 10;

/// Reads no manifest before the first search.
pub struct EvidenceSearch {
    archive: Arc<Archive>,
    read_timeout: Duration,
    volumes: Vec<VolumeId>,
    /// The number of `volumes` that `locations` covers.
    indexed_count: usize,
    /// The index in `volumes`, and the offset in the result of [`Self::read_evidence_bytes`].
    locations: HashMap<EvidenceId, (usize, usize)>,
    last_read: Option<(usize, Bytes, bool)>,
}

impl EvidenceSearch {
    pub(crate) fn new(
        archive: Arc<Archive>,
        volumes: Vec<VolumeId>,
        read_timeout: Duration,
    ) -> Self {
        let locations = HashMap::new();
        Self { archive, read_timeout, volumes, indexed_count: 0, locations, last_read: None }
    }

    /// Returns the object `id` if a manifest has an intact copy of it.
    pub async fn find_object(&mut self, id: &EvidenceId) -> Result<Option<EvidenceObject>> {
        while !self.locations.contains_key(id) && self.indexed_count < self.volumes.len() {
            let index = self.indexed_count;
            let (bytes, is_intact) = self.read_evidence_bytes(index).await?;
            let list_objects = async move |_| Ok(list_object_offsets(&bytes, is_intact));
            for (id, offset) in self.archive.run_job(list_objects).await? {
                self.locations.insert(id, (index, offset));
            }
            self.indexed_count += 1;
        }
        let Some(&(index, offset)) = self.locations.get(id) else { return Ok(None) };
        let object = decode_object(&self.read_evidence_bytes(index).await?.0, offset);
        Ok(object.map(|(object, _)| object).filter(|object| object.compute_id() == *id))
    }

    /// Returns the encoded evidence of an intact manifest and `true`, or what is left of a damaged one.
    async fn read_evidence_bytes(&mut self, index: usize) -> Result<(Bytes, bool)> {
        if let Some((_, bytes, is_intact)) = self.last_read.as_ref().filter(|last| last.0 == index)
        {
            return Ok((bytes.clone(), *is_intact));
        }
        let (id, timeout) = (self.volumes[index], self.read_timeout);
        let job = async move |session: Session| {
            let name = id.get_name(Part::Manifest);
            let read = async || session.archive.objects.read_object(&name).await;
            let bytes =
                FirstDamage::default().tolerate(session.retry_read(&name, timeout, read).await)?;
            Ok(match Manifest::verify(&session, id, &bytes) {
                Some(manifest) => (manifest.evidence.iter().flat_map(encode).collect(), true),
                None => (bytes, false),
            })
        };
        let (bytes, is_intact): (Bytes, _) = self.archive.run_job(job).await?;
        self.last_read = Some((index, bytes.clone(), is_intact));
        Ok((bytes, is_intact))
    }
}

/// Tries every offset of `bytes`, unless they are an intact sequence of objects.
fn list_object_offsets(bytes: &[u8], is_intact: bool) -> Vec<(EvidenceId, usize)> {
    let (mut offsets, mut offset) = (Vec::new(), 0);
    while offset < bytes.len() {
        let object = decode_object(bytes, offset);
        offsets.extend(object.as_ref().map(|(object, _)| (object.compute_id(), offset)));
        offset += object.filter(|_| is_intact).map_or(1, |(_, length)| length);
    }
    offsets
}

/// Returns the object at `offset` and its length.
fn decode_object(bytes: &[u8], offset: usize) -> Option<(EvidenceObject, usize)> {
    let window = bytes.get(offset..bytes.len().min(offset + MAX_OBJECT_BYTES))?;
    let mut remainder = window;
    let object = EvidenceObject::deserialize(&mut remainder).ok()?;
    Some((object, window.len() - remainder.len()))
}

#[cfg(test)]
mod tests {
    use realmlog_core::testing::TestOrganization;

    use super::*;

    #[test]
    fn damage_hides_only_the_object_that_it_alters() {
        let mut organization = TestOrganization::new(1, &Arc::default());
        organization.add_person();
        let mut bytes = Vec::from_iter(organization.evidence.iter().flat_map(encode));
        bytes[0] = 0xff;

        let offsets = HashMap::<_, _>::from_iter(list_object_offsets(&bytes, false));

        let first_id = organization.evidence[0].compute_id();
        for id in organization.evidence.iter().map(EvidenceObject::compute_id) {
            assert_eq!(offsets.contains_key(&id), id != first_id, "object {id}");
        }
    }
}
