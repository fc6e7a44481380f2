//! Archives again, during an adoption, the content of a volume that the catalog cannot list.

use std::collections::BTreeMap;
use std::sync::Arc;

use realmlog_archive::{Archive, CatalogUpdate, DamageSkip, Round};
use realmlog_consensus::Priority;
use realmlog_protocol::{Body, Cursor, RealmId, Rejection, require};

use super::Failure;
use crate::errors::convert_archive_error;
use crate::machine::{ArchiveStep, Command, StationState};
use crate::node::Node;

impl Node {
    /// Archives the imported commits, so that the replicas can release them.
    pub(super) async fn rewrite_commits(&self, archive: &Arc<Archive>) -> Result<(), Rejection> {
        loop {
            let round = self.begin_rewrite().await?;
            archive.set_unsettled_realms(self.list_unsettled_realms());
            match archive.prepare_volume(round).await.map_err(convert_archive_error)? {
                Some(update) => self.list_rewritten_volume(archive, update).await?,
                None => return Ok(()),
            }
        }
    }

    /// Writes a supplement with those of `bodies` that the listed copies of their commits lack.
    pub(super) async fn rewrite_bodies(
        &self,
        archive: &Arc<Archive>,
        realm: RealmId,
        bodies: BTreeMap<Cursor, Body>,
        skip: Option<&DamageSkip>,
    ) -> Result<(), Failure> {
        let missing_bodies = select_unarchived_bodies(archive, realm, bodies, skip).await?;
        if !missing_bodies.is_empty() {
            // A store that refuses only writes must not count as unreachable, which a skip would give up.
            let update = archive
                .prepare_supplement(self.begin_rewrite().await?, realm, missing_bodies)
                .await;
            self.list_rewritten_volume(archive, update.map_err(convert_archive_error)?).await?;
        }
        Ok(())
    }

    /// Without the record, the adoption's next attempt would take the new volumes for another station's.
    async fn begin_rewrite(&self) -> Result<Round, Rejection> {
        self.require_leadership()?;
        require!(
            self.has_machine_version(StationState::INTEGRITY_VERSION)?,
            UpgradeRequired,
            "unlisted volumes are archived again once every node of the station has reported this version"
        );
        let key = self.get_step_key(ArchiveStep::RewriteStarted)?;
        if !self.has_record(key)? {
            self.put_record(key, &[]).await?;
        }
        self.create_round().await
    }

    async fn list_rewritten_volume(
        &self,
        archive: &Archive,
        update: CatalogUpdate,
    ) -> Result<(), Rejection> {
        self.require_shared_archive(&update)
            .await
            .inspect_err(|_| archive.discard_update(&update))?;
        self.replicate_command(Command::UpdateArchive(Box::new(update)), Priority::High)
            .await
            .map(drop)
    }
}

/// Returns those of `bodies` that the listed volumes lack. Their commits are archived.
pub(super) async fn select_unarchived_bodies(
    archive: &Arc<Archive>,
    realm: RealmId,
    mut bodies: BTreeMap<Cursor, Body>,
    skip: Option<&DamageSkip>,
) -> realmlog_archive::Result<BTreeMap<Cursor, Body>> {
    let mut missing_bodies = BTreeMap::new();
    while let Some((first, _)) = bodies.first_key_value() {
        let (missing, end) =
            archive.list_missing_bodies(realm, first.commit_number, skip.cloned()).await?;
        missing_bodies
            .extend(missing.iter().filter_map(|body| bodies.remove_entry(&body.position)));
        bodies = bodies.split_off(&Cursor { commit_number: end, entry_index: 0 });
    }
    Ok(missing_bodies)
}
