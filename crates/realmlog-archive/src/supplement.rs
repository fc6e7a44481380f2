//! Adds bodies to commits that were archived without them, or whose bodies a transfer has erased.
//!
//! A supplement is a volume with another copy of those commits. Reads merge all copies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use realmlog_ledger::{BodyStatus, MissingBody, RemoteCommit};
use realmlog_protocol::{Body, Cursor, RealmId};

use crate::archive::{Archive, Session};
use crate::block::{BlockDescriptor, is_body_missing, select_body_part};
use crate::catalog::CatalogUpdate;
use crate::error::{ArchiveError, Result};
use crate::index::{OMITTED_RUN_KEY, list_extent_entries, list_input_runs};
use crate::skipping::DamageSkip;
use crate::volume::{Part, Volume};
use crate::writing::{Round, VolumeBuilder};

impl Archive {
    /// Lists the bodies that are neither archived, redacted nor expired, from the archived commit `first_number`
    /// to the end of its block. Also returns the number of the commit after that block.
    /// With `skip`, it passes damaged blocks and lists none of their bodies.
    pub async fn list_missing_bodies(
        self: &Arc<Self>,
        realm: RealmId,
        first_number: u64,
        skip: Option<DamageSkip>,
    ) -> Result<(Vec<MissingBody>, u64)> {
        self.run_job(async move |session| {
            let (mut missing, mut next_number) = (Vec::new(), first_number);
            let expiry_time = session.compute_expiry_time()?;
            let timeout = skip.as_ref().map_or(Duration::ZERO, |skip| skip.read_timeout);
            let result = session.retry_block_read(realm, first_number, timeout).await;
            if let (Err(error @ ArchiveError::Damaged { .. }), Some(skip)) = (&result, skip) {
                let end = session.find_damage_end(realm, first_number, timeout).await?;
                skip.errors.record_error(error);
                return Ok((missing, end));
            }
            for commit in result? {
                next_number = commit.number + 1;
                for (entry_index, entry) in (0..).zip(&commit.entries) {
                    let event = &entry.0.event;
                    if let Some(digest) = event.body.filter(|_| is_body_missing(entry))
                        && commit.number >= first_number
                        && (commit.summary.timestamp >= expiry_time
                            || select_body_part(event) != Part::Messages)
                        && !session.governed.is_redacted(&realm, event)?
                    {
                        let position = Cursor { commit_number: commit.number, entry_index };
                        let circle = event.get_body_circle(event.compute_id());
                        missing.push(MissingBody { position, circle, digest });
                    }
                }
            }
            Ok((missing, next_number))
        })
        .await
    }

    /// Writes a volume with `bodies`, which belong to archived commits of `realm` and are verified.
    /// The caller applies the update before any other is prepared.
    pub async fn prepare_supplement(
        self: &Arc<Self>,
        round: Round,
        realm: RealmId,
        mut bodies: BTreeMap<Cursor, Body>,
    ) -> Result<CatalogUpdate> {
        self.run_job(async move |session| {
            session.prepare_location().await?;
            let mut copies: Vec<RemoteCommit> = Vec::new();
            while let Some((first, _)) = bodies.first_key_value() {
                for mut commit in session.read_commits(realm, first.commit_number).await? {
                    let later_bodies = bodies
                        .split_off(&Cursor { commit_number: commit.number + 1, entry_index: 0 });
                    let mut own_bodies = std::mem::replace(&mut bodies, later_bodies);
                    if own_bodies.is_empty() {
                        continue;
                    }
                    for (entry_index, (entry, status)) in (0..).zip(&mut commit.entries) {
                        *status = match own_bodies
                            .remove(&Cursor { commit_number: commit.number, entry_index })
                        {
                            _ if entry.event.body.is_none() => BodyStatus::Unavailable,
                            // A redaction that is archived already would not erase this copy.
                            Some(body)
                                if !session.governed.is_redacted(&realm, &entry.event)? =>
                            {
                                BodyStatus::Present(body)
                            }
                            _ => BodyStatus::Gone,
                        };
                    }
                    copies.push(commit);
                }
            }
            let mut builder = VolumeBuilder::new(&session, &round);
            builder.append_copies(realm, &copies);
            builder.write_volume().await
        })
        .await
    }
}

impl Session {
    /// Returns whether the run of the unlisted `volume` merges earlier runs, and adds to them only the
    /// pointers to its `blocks`, as a supplement does.
    pub async fn has_only_extent_entries(
        &self,
        volume: &Volume,
        blocks: &[BlockDescriptor],
    ) -> Result<bool> {
        let input_numbers = Vec::from_iter(list_input_runs(volume.id.number));
        if input_numbers.is_empty() || blocks.iter().any(|block| block.realm != blocks[0].realm) {
            return Ok(false);
        }
        let extents = list_extent_entries(&self.catalog.index_seed, volume.id.number, blocks, 0);
        let (mut entry_count, mut next_id) = (extents.len() as u64, Some(volume.id));
        for number in input_numbers {
            let input = loop {
                let Some(id) = next_id.filter(|id| id.number >= number) else { return Ok(false) };
                if self.is_listed(&id)? {
                    break self.read_volume(number)?;
                }
                let manifest = self.read_manifest(id).await?;
                next_id = manifest.previous.filter(|previous| previous.number < id.number);
                if id.number == number {
                    break manifest.volume;
                }
            };
            entry_count += input.index_entry_count;
        }
        Ok(entry_count == volume.index_entry_count
            && self.find_in_run(volume, OMITTED_RUN_KEY).await?.is_empty())
    }

    async fn retry_block_read(
        &self,
        realm: RealmId,
        number: u64,
        timeout: Duration,
    ) -> Result<Vec<RemoteCommit>> {
        let name = format!("with commit {number} of realm {realm}");
        self.retry_read(&name, timeout, async || self.read_commits(realm, number).await).await
    }

    /// Returns the first commit after the unreadable commit `number` that may be readable. The later
    /// blocks of its extent are in the objects that have failed for `timeout`, so they are read once.
    async fn find_damage_end(&self, realm: RealmId, number: u64, timeout: Duration) -> Result<u64> {
        let mut ends = self.list_block_ends(&realm, number, timeout).await?;
        let last_end = ends.pop().expect("a block ends after commit `number`");
        for end in ends {
            if self.read_commits(realm, end).await.is_ok() {
                return Ok(end);
            }
            self.archive.objects.require_volumes().await?;
        }
        Ok(last_end)
    }
}
