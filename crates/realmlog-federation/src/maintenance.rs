//! Background tasks: cursors, head comparison, quotas, and reactions to changes that
//! no listener reports.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use realmlog_engine::publisher::Input;
use realmlog_transport::{Link, Session};
use tokio::time::{Instant, sleep, sleep_until};

use crate::context::Context;
use crate::error::Result;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);

const RESYNCHRONIZATION_INTERVALS: u64 = 3;
const MIN_SYNC_INTERVAL: Duration = Duration::from_secs(5);
/// A mirror with more unsaved bytes leaves a new realm to its next checkpoint. A busy one gains
/// realms so often that it would otherwise sync every byte that it appends.
const MAX_NEW_REALM_SYNC_BYTES: u64 = 8 << 20;
const MIN_DIRECTORY_INTERVAL: Duration = Duration::from_millis(250);

impl Context {
    pub async fn run_maintenance(self: Arc<Self>) {
        let get_mirror_epoch = || self.ledgers.mirror.get_change_cursor().epoch;
        let mut mirror_epoch = get_mirror_epoch();
        let mut refreshed_epochs = HashMap::default();
        for round in 1.. {
            sleep(MAINTENANCE_INTERVAL).await;
            self.refresh_topology();
            if std::mem::replace(&mut mirror_epoch, get_mirror_epoch()) != mirror_epoch {
                self.handle_mirror_reset();
            }
            if round % RESYNCHRONIZATION_INTERVALS == 0 {
                self.resubscribe_after_failed_claims();
                self.recheck_heads_ahead();
            }
            self.send_publisher_input(Input::Maintenance);
            self.prove_member_forks();
            self.maintain_links_of_late_transfers();
            self.store_urgent_evidence();
            self.store_pooled_evidence();
            self.flush_sibling_outbox();
            self.announce_commits_from_siblings();
            self.enforce_byte_quota();
            self.resume_settled_realms();
            self.resume_after_pause();
            self.resume_paused_stations();
            self.follow_missed_commits();
            self.announce_erasures();
            self.follow_announced_erasures();
            if let Err(error) = self.replay_resumed_realms() {
                tracing::warn!(%error, "cannot replay a realm that is in use again");
            }
            self.refresh_retired_certificates(&mut refreshed_epochs);
            if let Err(error) = self.drop_imported_mirrors() {
                tracing::warn!(%error, "cannot drop the mirror of a governed realm");
            }
        }
    }

    /// Follows the directory, which may add a member organization or retire a root.
    pub async fn watch_directory(self: Arc<Self>) {
        let mut updates = self.transport.directory().subscribe();
        let mut organization_count = 0;
        loop {
            self.void_unauthorized_incidents();
            let records = self.transport.directory().list_organizations();
            if std::mem::replace(&mut organization_count, records.len()) != records.len() {
                records.into_iter().for_each(|record| self.add_to_audiences(record.id));
                sleep(MIN_DIRECTORY_INTERVAL).await;
            }
            if updates.changed().await.is_err() {
                return;
            }
        }
    }

    /// Makes new realms and proofs durable: after a power loss, their sources may be unreachable.
    pub async fn sync_mirror_on_request(self: Arc<Self>) {
        let mut next_realm_sync_time = Instant::now();
        loop {
            let wait_for_new_realm = async {
                sleep_until(next_realm_sync_time).await;
                self.realm_added.notified().await;
            };
            let byte_limit = tokio::select! {
                () = self.sync_request.notified() => u64::MAX,
                () = wait_for_new_realm => MAX_NEW_REALM_SYNC_BYTES,
            };
            if self.ledgers.mirror.get_bytes_since_checkpoint() > byte_limit {
                continue;
            }
            let mirror = self.ledgers.mirror.clone();
            let proof_count = self.incidents.count_unsynced_proofs();
            if let Ok(Err(error)) = tokio::task::spawn_blocking(move || mirror.sync()).await {
                tracing::warn!(%error, "cannot sync the mirror ledger");
            }
            // A failing disk must not hide a verdict.
            self.incidents.finish_sync(proof_count);
            next_realm_sync_time = Instant::now() + MIN_SYNC_INTERVAL;
        }
    }

    /// A peer whose claim has failed lists its heads again, in case the claim was true.
    fn resubscribe_after_failed_claims(&self) {
        for link in self.transport.list_sessions().iter().map(Session::link) {
            if matches!(link, Link::Organization(_)) && !self.inbound.has_cursor(link) {
                self.resubscribe(link);
            }
        }
    }

    /// A copy that gets no more commits would keep bodies that are redacted later. A member's lost
    /// commits conflict with those that a reopened realm took while a recovery pulled them.
    fn drop_imported_mirrors(&self) -> Result<()> {
        let Ok(_no_recovery) = self.recovery_lock.try_write() else { return Ok(()) };
        for mirrored in self.ledgers.mirror.list_heads() {
            let governed = self.ledgers.governed.get_head(&mirrored.realm);
            if governed.is_some_and(|head| {
                let has_conflict = || match head.number == mirrored.number {
                    true => head.commit_hash != mirrored.commit_hash,
                    false => {
                        let header = self.ledgers.mirror.read_commit_header(&head.realm, head.number);
                        matches!(header, Ok(Some(header)) if header.compute_hash() != head.commit_hash)
                    }
                };
                // The governed ledger never gets ahead in a closed realm.
                let is_final = || {
                    head.number == mirrored.number
                        && self.ledgers.governed.is_closed(&head.realm) == Some(true)
                };
                let is_obsolete = || match self.is_collecting_claims(&head.realm) {
                    Some(true) => false,
                    // The recovery has imported every commit that counts.
                    Some(false) if head.number < mirrored.number => true,
                    _ => head.number > mirrored.number || is_final(),
                };
                head.station == self.organization
                    && !self.is_importing_realm(&head.realm)
                    && (is_obsolete() || has_conflict())
            }) {
                let mut batch = self.ledgers.mirror.begin_batch();
                batch.drop_realm(&mirrored.realm)?;
                batch.finish()?;
            }
        }
        Ok(())
    }

    fn handle_mirror_reset(self: &Arc<Self>) {
        self.load_policy_state();
        if let Err(error) = self.rewrite_incidents() {
            tracing::error!(%error, "cannot store misbehaviour proofs in the new mirror");
        }
        if let Err(error) = self.exempt_earlier_realms() {
            tracing::warn!(%error, "cannot mark the new mirror");
        }
        self.resubscribe_to_all();
    }

    /// Asks every peer and sibling for all its heads.
    pub fn resubscribe_to_all(&self) {
        let peers = self.transport.directory().list_organizations();
        let peers = peers.iter().map(|record| Link::Organization(record.id));
        peers.chain(self.list_sibling_links()).for_each(|link| self.resubscribe(link));
    }
}
