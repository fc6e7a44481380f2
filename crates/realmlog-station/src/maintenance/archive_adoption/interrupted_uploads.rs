//! Takes back the commits of an upload that the loss has interrupted before its manifest.
//!
//! Only that manifest would have had the evidence that is new in them. A commit that cannot be imported
//! becomes a claim, so its realm stays closed until a member returns it or the operator gives it up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use realmlog_archive::{DamageSkip, LaterVolume};
use realmlog_ledger::CommitId;
use realmlog_protocol::{CommitRun, KeyEpoch, RealmId, Rejection};

use crate::machine::{Claim, OpeningUpdate};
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
        // The claims report the gaps, so these errors are only logged.
        let skip = DamageSkip { read_timeout: Duration::ZERO, errors: Arc::default() };
        self.import_volume(volume, Some(&skip), importer).await?;
        Ok(claims)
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
