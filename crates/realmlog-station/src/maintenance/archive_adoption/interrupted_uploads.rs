//! Takes back the commits of an upload that the loss has interrupted before its manifest.
//!
//! Only that manifest would have had the evidence that is new in them. A commit that cannot be imported
//! becomes a claim, so its realm stays closed until a member returns it or the operator gives it up.
//! A member lacks the bodies of other circles, so the upload is then read again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use realmlog_archive::{DamageSkip, LaterVolume, UploadId};
use realmlog_ledger::CommitId;
use realmlog_protocol::{CommitRun, KeyEpoch, RealmId, Rejection, decode, encode};

use super::rewrite::select_unarchived_bodies;
use crate::errors::convert_ledger_error;
use crate::machine::{ArchiveStep, Claim, OpeningUpdate};
use crate::maintenance::importer::Importer;
use crate::node::Node;

fn compute_last_commit(run: &CommitRun) -> CommitId {
    let (mut number, mut hash) = (run.first_number, run.previous_hash);
    for (commit_number, commit) in (run.first_number..).zip(&run.commits) {
        (number, hash) =
            (commit_number, commit.compute_header(run.realm, commit_number, hash).compute_hash());
    }
    CommitId { number, hash }
}

/// A realm of an interrupted upload, and the commit count at which the upload ends in it.
type UploadedRealm = (RealmId, u64, UploadId);

/// Lists nothing unless `volume` is an interrupted upload.
pub(super) fn list_uploaded_realms(volume: &LaterVolume) -> Vec<UploadedRealm> {
    let Some(id) = volume.upload_id else { return Vec::new() };
    let runs = volume.runs.iter().map(|it| &it.run);
    let counts = runs.map(|run| (run.realm, run.first_number + run.commits.len() as u64));
    BTreeMap::from_iter(counts).into_iter().map(|(realm, count)| (realm, count, id)).collect()
}

/// Returns a skip whose errors are only logged.
fn create_logging_skip() -> DamageSkip {
    DamageSkip { read_timeout: Duration::ZERO, errors: Arc::default() }
}

impl Node {
    /// Imports what it can of `volume`, which was written under `key_epoch`. Returns a claim of the last
    /// commit of each of its realms.
    pub(super) async fn import_interrupted_upload(
        &self,
        mut volume: LaterVolume,
        key_epoch: KeyEpoch,
        importer: &mut Importer<'_>,
    ) -> Result<BTreeMap<RealmId, Claim>, Rejection> {
        self.remove_released_runs(&mut volume.runs, volume.is_supplement);
        let create_claim =
            |run: &CommitRun| (run.realm, Claim::new(compute_last_commit(run), key_epoch));
        let claims = volume.runs.iter().map(|it| create_claim(&it.run)).collect();
        // The claims report the gaps.
        self.import_volume(volume, Some(&create_logging_skip()), importer).await?;
        Ok(claims)
    }

    /// Encodes those of `uploads` that have commits beyond the governed ledger.
    pub(super) fn encode_unimported_uploads(&self, mut uploads: Vec<UploadedRealm>) -> Vec<u8> {
        uploads.retain(|(realm, count, _)| *count > self.ledgers.governed.get_commit_count(realm));
        if uploads.is_empty() { Vec::new() } else { encode(&uploads) }
    }

    /// Imports the bodies that interrupted uploads hold of the commits of `realm` that members have returned.
    pub(in crate::maintenance) async fn import_uploaded_bodies(
        &self,
        realm: RealmId,
    ) -> Result<(), Rejection> {
        let Some(archive) = self.maintenance.archive.get() else { return Ok(()) };
        let value = self.get_step_key(ArchiveStep::Finished)?.read_value(&self.ledgers.governed);
        let uploads = value.map_err(convert_ledger_error)?.and_then(|value| decode(&value).ok());
        let uploads: Vec<UploadedRealm> = uploads.unwrap_or_default();
        for (.., id) in uploads.into_iter().filter(|upload| upload.0 == realm) {
            let skip = self.read_archive_skip()?;
            // The chosen history can conflict with the upload. `recover` lists the bodies that stay missing.
            let recoverer = self.build_recoverer(Some(create_logging_skip()))?;
            // A volume that is being written would lack these bodies.
            let guard = self.maintenance.archive_lock.lock().await;
            let read = async {
                let mut volume = archive.read_interrupted_upload(id, recoverer).await?;
                let copied = volume.copied_bodies.remove(&realm).unwrap_or_default();
                let unarchived =
                    select_unarchived_bodies(archive, realm, copied, skip.damage.as_ref()).await?;
                Ok((volume.late_bodies.remove(&realm).unwrap_or_default(), unarchived))
            };
            let bodies = self.maintenance.archive_gaps.record_read(realm, read.await, &skip)?;
            let (local_bodies, unarchived_bodies) = bodies.unwrap_or_default();
            self.import_bodies(realm, local_bodies).await?;
            drop(guard);
            self.write_supplement(archive, realm, unarchived_bodies).await?;
        }
        Ok(())
    }

    /// Replicates those of `claims` that the governed ledger lacks. Call it after the last import.
    pub(super) async fn claim_unimported_commits(
        &self,
        mut claims: Vec<(RealmId, Claim)>,
    ) -> Result<(), Rejection> {
        let governed = &self.ledgers.governed;
        claims.retain(|(realm, claim)| claim.commit.number >= governed.get_commit_count(realm));
        if !claims.is_empty() {
            // A governed realm takes a claim only once it has an opening.
            self.update_openings(OpeningUpdate::BeginRecovery).await?;
        }
        for (realm, claim) in claims {
            self.add_claims(realm, [claim]).await?;
        }
        Ok(())
    }
}
