//! Adds bodies to commits that were archived without them, or whose bodies a transfer has erased.
//!
//! A supplement is a volume with another copy of those commits. Reads merge all copies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use realmlog_ledger::{BodyStatus, MissingBody, RemoteCommit};
use realmlog_protocol::{Body, Cursor, RealmId};

use crate::archive::Archive;
use crate::block::{is_body_missing, select_body_part};
use crate::catalog::CatalogUpdate;
use crate::error::Result;
use crate::volume::Part;
use crate::writing::{Round, VolumeBuilder};

impl Archive {
    /// Lists the bodies that are neither archived, redacted nor expired, from the archived commit `first_number`
    /// to the end of its block. Also returns the number of the commit after that block.
    /// With `skips_damage`, it lists no body of a damaged block.
    pub async fn list_missing_bodies(
        self: &Arc<Self>,
        realm: RealmId,
        first_number: u64,
        skips_damage: bool,
    ) -> Result<(Vec<MissingBody>, u64)> {
        self.run_job(async move |session| {
            let (mut missing, mut next_number) = (Vec::new(), first_number);
            let expiry_time = session.compute_expiry_time()?;
let name = format!("with commit {first_number} of realm {realm}");
let read = async || session.read_commits(realm, first_number).await;
let commits = match session.retry_read(&name, Duration::ZERO, read).await {
Err(error) if skips_damage && !error.is_transient() => {
tracing::error!(%realm, %error, "the recovery skips the bodies of damaged commits");
return Ok((missing, session.find_damage_end(&realm, first_number).await));
}
result => result?,
};
for commit in commits {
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
