//! Removing bodies from the archive: redacted ones, those of dropped realms, and expired messages.
//!
//! An object is replaced under its own name and keeps its offsets, so no catalog changes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use realmlog_ledger::{BodyStatus, RemoteKey};
use realmlog_protocol::{Action, CircleId, Event, MessageReference, RealmId, Timestamp};

use crate::archive::Session;
use crate::block::{BlockDescriptor, erase_body};
use crate::catalog::{CatalogUpdate, Sweep, count_finished_closed_redactions};
use crate::error::Result;
use crate::index::IndexKey;
use crate::volume::{Part, Volume};

const MAX_CONCURRENT_LOOKUPS: usize = 4;
const MAX_CLOSED_REDACTIONS_PER_UPDATE: usize = 4096;
const MAX_EXPIRED_VOLUMES_PER_UPDATE: u64 = 256;

/// The offsets of the bodies to erase, by volume number and object.
type Erasures = BTreeMap<(u64, Part), Vec<Range<u64>>>;

/// What a `message.redact` names.
#[derive(Clone, Copy)]
pub(crate) struct Redaction {
    realm: RealmId,
    circle: CircleId,
    message: MessageReference,
}

impl Redaction {
    pub fn from_event(event: &Event) -> Option<Self> {
        let Action::MessageRedact(message) = event.action else { return None };
        Some(Self { realm: event.realm, circle: event.circle, message })
    }
}

impl Session {
    /// Erases the archived bodies that `redactions`, which the ledger has applied, cover.
    pub async fn erase_messages(&self, redactions: &[Redaction]) -> Result<()> {
        let lookups = stream::iter(redactions).map(|redaction| self.find_message(*redaction));
        let commits: Vec<_> = lookups.buffer_unordered(MAX_CONCURRENT_LOOKUPS).try_concat().await?;
        let (mut erasures, mut searched_end) = (Erasures::new(), None);
        for (realm, number) in BTreeSet::from_iter(commits) {
            if Some((realm, number)) < searched_end {
                continue;
            }
            let extent = self.find_extent(&realm, number, self.catalog.volume_count).await?;
            for block in extent.blocks.iter().filter(|block| block.numbers.contains(&number)) {
                let is_redacted = |event: &Event| Ok(self.governed.is_redacted(&realm, event)?);
                self.select_bodies(&extent.volume, block, is_redacted, &mut erasures).await?;
                searched_end = Some((realm, block.numbers.end));
            }
        }
        self.erase_bodies(erasures).await
    }

    /// Lists the archived commits that may hold the post or an edit of `message`.
    async fn find_message(
        &self,
        Redaction { realm, circle, message }: Redaction,
    ) -> Result<Vec<(RealmId, u64)>> {
        let archived_count = self.governed.count_remote_commits(&realm);
        // Every event of a message follows the basis of its post.
        let basis = self.governed.find_local_basis(&realm, &message.post)?;
        let mut commits = Vec::new();
        if basis.map_or(0, |basis| basis.commit_number + 1) < archived_count {
            let message_id = message.compute_message_id(realm, circle);
            for key in [RemoteKey::Event(message.post), RemoteKey::Message(message_id)] {
                let numbers = self
                    .find_values(&realm, IndexKey::Commit(key), self.catalog.volume_count)
                    .await?;
                commits.extend(
                    numbers
                        .into_iter()
                        .filter(|number| *number < archived_count)
                        .map(|number| (realm, number)),
                );
            }
        }
        Ok(commits)
    }

    /// Carries out the next redactions of a closed realm, which are in no commit.
    pub async fn erase_in_closed_realm(&self) -> Result<Option<CatalogUpdate>> {
        for list in self.governed.list_closed_redactions() {
            let (realm, first_index) =
                (list.realm, count_finished_closed_redactions(&self.governed, &list.realm));
            if first_index < list.count && self.governed.count_remote_commits(&realm) > 0 {
                let entries = self.governed.read_closed_redactions(
                    &realm,
                    first_index,
                    MAX_CLOSED_REDACTIONS_PER_UPDATE,
                )?;
                self.erase_messages(&Vec::from_iter(
                    entries.iter().filter_map(|entry| Redaction::from_event(&entry.event)),
                ))
                .await?;
                let count = first_index + entries.len() as u64;
                return Ok(Some(CatalogUpdate::FinishClosedRedactions { realm, count }));
            }
        }
        Ok(None)
    }

    /// Erases every body of `sweep`.
    pub async fn sweep_realm(&self, sweep: &Sweep) -> Result<CatalogUpdate> {
        let mut number = 0;
        while number < sweep.commit_count {
            let extent = self.find_extent(&sweep.realm, number, sweep.volume_count).await?;
            let mut erasures = Erasures::new();
            for block in &extent.blocks {
                if block.numbers.contains(&number) {
                    self.select_bodies(&extent.volume, block, |_| Ok(true), &mut erasures).await?;
                    number = block.numbers.end;
                }
            }
            self.erase_bodies(erasures).await?;
        }
        Ok(CatalogUpdate::FinishSweep(*sweep))
    }

    async fn select_bodies(
        &self,
        volume: &Volume,
        block: &BlockDescriptor,
        is_selected: impl Fn(&Event) -> Result<bool>,
        erasures: &mut Erasures,
    ) -> Result<()> {
        let (bytes, mut bodies) = (self.read_block(volume, block).await?, Vec::new());
        block.decode_commits(volume, &bytes, &BodyStatus::Gone, |event, body| {
            bodies.push((is_selected(event), body))
        })?;
        for (is_selected, body) in bodies {
            if is_selected? {
                erasures.entry((volume.number, body.part)).or_default().push(body.offsets);
            }
        }
        Ok(())
    }

    async fn erase_bodies(&self, erasures: Erasures) -> Result<()> {
        for ((number, part), bodies) in erasures {
            let volume = self.read_volume(number)?;
            let (name, objects) = (volume.get_name(part), &self.archive.objects);
            let mut edit = objects.begin_edit(&name).await?;
            for offsets in bodies {
                erase_body(&volume, part, offsets, &mut edit.bytes)?;
            }
            // The read may have been faulty, and the write replaces the only copy.
            if edit.bytes.len() as u64 != volume.lengths[part as usize] {
                return Err(volume.describe_damage(part, edit.bytes.len() as u64));
            }
            self.verify_blocks(&volume, Some((part, &edit.bytes))).await?;
            objects.finish_edit(&name, edit).await?;
        }
        Ok(())
    }

    /// Deletes the message bodies of the oldest volumes that are past retention at `time`.
    pub async fn expire_messages(&self, time: Timestamp) -> Result<Option<CatalogUpdate>> {
        let Some(retention) = self.archive.options.message_retention else { return Ok(None) };
        let first_number = self.catalog.expired_volume_count;
        let (mut numbers, mut byte_count) = (first_number..first_number, 0);
        while numbers.end
            < self.catalog.volume_count.min(first_number + MAX_EXPIRED_VOLUMES_PER_UPDATE)
        {
            let volume = self.read_volume(numbers.end)?;
            if u128::from(time.saturating_sub(volume.cutoff_time)) < retention.as_millis() {
                break;
            }
            let (name, length) =
                (volume.get_name(Part::Messages), volume.lengths[Part::Messages as usize]);
            if length > 0 {
                let tombstone = volume.compute_tombstone().to_vec();
                self.archive.objects.replace_object(&name, tombstone).await?;
            }
            byte_count += length;
            numbers.end += 1;
        }
        Ok((!numbers.is_empty()).then_some(CatalogUpdate::ExpireMessages { numbers, byte_count }))
    }
}
