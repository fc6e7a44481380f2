//! Erasure in the volumes that the catalog does not list, and that no index therefore points to.
//!
//! Such a volume can hold the only copy of other data, and a backup can list it. So it is edited in
//! the same way as a listed one, and not deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use realmlog_ledger::BodyStatus;
use realmlog_protocol::{Event, EventId, Hash, KeyEpoch, RealmId, Timestamp};

use crate::archive::{Archive, Session};
use crate::block::{BlockBytes, BlockDescriptor, BodyRange, DESCRIPTOR_BYTES, erase_body};
use crate::catalog::Sweep;
use crate::error::{ArchiveError, FirstDamage, Result};
use crate::manifest::{VolumeSigner, hash_object};
use crate::unlisted::Attempts;
use crate::volume::{Part, TAG_BYTES, VOLUMES_PER_GROUP, Volume, VolumeId};

/// The station's state, as far as an erasure in unlisted volumes depends on it.
pub struct ErasureContext {
    /// The key epoch that has committed.
    pub key_epoch: KeyEpoch,
    /// See [`crate::VolumeSigner::secret`].
    pub secret: Hash,
    /// Station time.
    pub time: Timestamp,
    /// The last commit number of each realm that the station has released after a transfer.
    pub released_realms: BTreeMap<RealmId, u64>,
}

/// Saves listing the groups again that have no unlisted volume.
#[derive(Clone, Default)]
pub(crate) struct UnlistedGroups {
    /// The groups before this one have been listed.
    listed_count: u64,
    occupied_groups: BTreeSet<u64>,
}

/// What can be decoded of an unlisted volume.
struct UnlistedVolume {
    volume: Volume,
    objects: BlockBytes,
    /// Each block with its intact bodies.
    blocks: Vec<(BlockDescriptor, Vec<(Event, BodyRange)>)>,
}

impl Archive {
    /// Erases the redacted and the expired bodies of all unlisted volumes. Also fails if one of them
    /// keeps a body that only the operator may remove.
    pub async fn erase_unlisted_bodies(self: &Arc<Self>, context: ErasureContext) -> Result<()> {
        self.run_job(async move |session| {
            let damage = FirstDamage::default();
            for (id, parts) in session.list_unlisted_volumes(context.key_epoch).await? {
                let result = session.erase_in_unlisted_volume(id, &parts, &context).await;
                session.tolerate_failure(&damage, result).await?;
            }
            damage.into_result()
        })
        .await
    }
}

impl Session {
    /// Lists the volumes with bodies that the catalog lacks and cannot gain in `key_epoch`.
    async fn list_unlisted_volumes(&self, key_epoch: KeyEpoch) -> Result<Attempts> {
        let (known, volume_count) =
            (self.archive.unlisted_groups.lock().clone(), self.catalog.volume_count);
        let (mut unlisted, mut occupied_groups) = (Attempts::new(), BTreeSet::new());
        let earlier_groups = known.occupied_groups.range(..known.listed_count).copied();
        for group in earlier_groups.chain(known.listed_count..) {
            let first_number = group * VOLUMES_PER_GROUP;
            let attempts = self.list_attempts(&VolumeId::format_group_name(first_number)).await?;
            if attempts.is_empty() && first_number >= volume_count {
                break;
            }
            for (id, parts) in attempts {
                let has_bodies = parts.contains(&Part::Messages) || parts.contains(&Part::Values);
                if has_bodies && !self.is_listed(&id)? {
                    occupied_groups.insert(group);
                    unlisted.insert(id, parts);
                }
            }
        }
        // An empty listing of another location proves nothing.
        self.check_location().await?;
        // A former leader can still finish an upload in the last two groups.
        let listed_count = (volume_count / VOLUMES_PER_GROUP).saturating_sub(1);
        *self.archive.unlisted_groups.lock() = UnlistedGroups { listed_count, occupied_groups };
        unlisted.retain(|id, _| (id.key_epoch, id.number) < (key_epoch, volume_count));
        Ok(unlisted)
    }

    async fn read_unlisted_volume(
        &self,
        id: VolumeId,
        parts: &BTreeSet<Part>,
        secret: &Hash,
    ) -> Result<UnlistedVolume> {
        let mut objects = BlockBytes::default();
        for part in Part::OF_BLOCKS.into_iter().filter(|part| parts.contains(part)) {
            let object = self.archive.objects.read_object(&id.get_name(part)).await;
            objects[part as usize] = FirstDamage::default().tolerate(object.map(Some))?;
        }
        let commit_bytes = objects[Part::Commits as usize].as_deref().unwrap_or_default();
        // Without a manifest, only their tags show where the descriptors begin.
        let descriptor_offset = commit_bytes.len() as u64 % DESCRIPTOR_BYTES;
        let mut volume =
            Volume { id, key: id.derive_key(secret), descriptor_offset, ..Volume::default() };
        let manifest = self.find_manifest(id, parts).await?;
        if let Some(manifest) = &manifest {
            volume = Volume { key: volume.key, ..manifest.volume.clone() };
            volume.is_key_unknown = volume.compute_key_check() != manifest.key_check;
        }
        let is_authentic = !volume.is_key_unknown
            || manifest.as_ref().map(|manifest| manifest.commits_hash)
                == Some(hash_object(Part::Commits, commit_bytes));
        let (mut blocks, mut last_time) = (Vec::new(), None);
        for block in BlockDescriptor::salvage_all(&volume, commit_bytes) {
            let (bytes, mut bodies) = (block.select_bytes(&objects), Vec::new());
            let collect_body = |event: &Event, range| bodies.push((event.clone(), range));
            if is_authentic
                && let Ok(commits) = block.decode_with_handler(
                    &volume,
                    &bytes,
                    &BodyStatus::Gone,
                    collect_body,
                    |_| Ok(None),
                )
            {
                last_time = last_time.max(commits.last().map(|last| last.summary.timestamp));
                blocks.push((block, bodies));
            }
        }
        if manifest.is_none() {
            volume.cutoff_time = last_time.unwrap_or(Timestamp::MAX);
        }
        Ok(UnlistedVolume { volume, objects, blocks })
    }

    async fn erase_in_unlisted_volume(
        &self,
        id: VolumeId,
        parts: &BTreeSet<Part>,
        context: &ErasureContext,
    ) -> Result<()> {
        let unlisted = self.read_unlisted_volume(id, parts, &context.secret).await?;
        let UnlistedVolume { volume, objects, blocks } = &unlisted;
        let messages = objects[Part::Messages as usize].as_deref().unwrap_or_default();
        let is_expired = messages.len() > TAG_BYTES && self.is_past_retention(volume, context.time);
        if is_expired {
            require_key(volume, Part::Messages)?;
            self.write_tombstone(volume).await?;
        }
        let (mut redacted, mut remainder) = (Vec::new(), None);
        for (BlockDescriptor { realm, .. }, bodies) in blocks {
            let is_swept = context.released_realms.contains_key(realm)
                && self.catalog.sweeps.iter().all(|sweep| sweep.realm != *realm);
            for (event, range) in bodies {
                if is_expired && range.part == Part::Messages {
                    continue;
                } else if self.governed.is_redacted(realm, event)? {
                    redacted.push(range);
                } else if is_swept {
                    remainder = Some((range.part, realm));
                }
            }
        }
        self.erase_unlisted_ranges(&unlisted, &redacted).await?;
        remainder.map_or(Ok(()), |(part, realm)| {
            let bodies = format!("bodies of realm {realm} that its new station may lack");
            Err(describe_remainder(volume, part, &bodies))
        })
    }

    /// Erases the unlisted copies of the bodies that `sweep` is about to erase. The realm's new station
    /// is known to have only those.
    pub async fn sweep_unlisted_volumes(&self, sweep: Sweep, signer: &VolumeSigner) -> Result<()> {
        for (id, parts) in self.list_unlisted_volumes(signer.identity.certificate.key_epoch).await?
        {
            let unlisted = self.read_unlisted_volume(id, &parts, &signer.secret).await?;
            let mut ranges = Vec::new();
            for (block, bodies) in &unlisted.blocks {
                if block.realm == sweep.realm && !bodies.is_empty() {
                    let listed = self.list_swept_bodies(sweep, block).await;
                    let listed = FirstDamage::default().tolerate(listed)?;
                    let copies = bodies.iter().filter(|body| listed.contains(&body.0.compute_id()));
                    ranges.extend(copies.map(|(_, range)| range));
                }
            }
            if !unlisted.volume.is_key_unknown {
                self.erase_unlisted_ranges(&unlisted, &ranges).await?;
            }
        }
        Ok(())
    }

    /// Lists the events among the commits of `block` whose bodies the volumes of `sweep` hold, or record as redacted.
    async fn list_swept_bodies(
        &self,
        sweep: Sweep,
        block: &BlockDescriptor,
    ) -> Result<BTreeSet<EventId>> {
        let (mut ids, damage) = (BTreeSet::new(), FirstDamage::default());
        for key in
            self.find_all_extents(&sweep.realm, &block.numbers, sweep.volume_count, &damage).await?
        {
            let commits = self.read_copies(key, block, &BodyStatus::Redacted).await?;
            for (entry, status) in commits.iter().flat_map(|commit| &commit.entries) {
                if matches!(status, BodyStatus::Present(_) | BodyStatus::Redacted) {
                    ids.insert(entry.event.compute_id());
                }
            }
        }
        Ok(ids)
    }

    async fn erase_unlisted_ranges(
        &self,
        UnlistedVolume { volume, objects, .. }: &UnlistedVolume,
        ranges: &[&BodyRange],
    ) -> Result<()> {
        for part in BTreeSet::from_iter(ranges.iter().map(|range| range.part)) {
            require_key(volume, part)?;
            let name = volume.get_name(part);
            let mut edit = self.archive.objects.begin_edit(&name).await?;
            // The volume may be damaged, so only a second read shows that the first was not faulty.
            if objects[part as usize].as_deref() != Some(&edit.bytes) {
                return Err(ArchiveError::Unreachable(format!("two reads of {name} differ")));
            }
            for range in ranges.iter().filter(|range| range.part == part) {
                erase_body(volume, part, range.offsets.clone(), &mut edit.bytes)?;
            }
            self.archive.objects.finish_edit(&name, edit).await?;
        }
        Ok(())
    }
}

/// A backup that lists `volume` would take an erasure without its key for damage.
fn require_key(volume: &Volume, part: Part) -> Result<()> {
    match volume.is_key_unknown {
        true => Err(describe_remainder(volume, part, "erased bodies under an unknown key")),
        false => Ok(()),
    }
}

fn describe_remainder(volume: &Volume, part: Part, bodies: &str) -> ArchiveError {
    ArchiveError::Conflict(format!(
        "the unlisted archive object {} holds {bodies}; remove its volume with `realmlog archive verify --remove-unlisted`, or in the store",
        volume.get_name(part)
    ))
}
