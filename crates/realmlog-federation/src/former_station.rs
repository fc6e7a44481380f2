//! Prepares the release of a transferred realm. A former station with a member first copies its bodies
//! to the mirror. One without a member cannot reach the next station's first commit, and asks for it.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_ledger::{BodyStatus, Ledger, Ledgers, RealmHead, RepairScope};
use realmlog_protocol::{Cursor, Hash, OrganizationId, RealmId, decode, encode, require};
use realmlog_store::disk::WriteClass;
use realmlog_transport::{Channel, Link, Priority};
use tokio::time::sleep;

use crate::bodies::is_entitled_to_circle;
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::wire::{CommitReference, MAX_PAGE_BYTES};

/// The request is the caller's transfer and its hash, and the response whether the log continues after it.
const SUCCESSOR_CHANNEL: Channel = Channel::new(45, Priority::Normal);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A mirror without room that does not advance for this long cannot drop enough.
const STALL_TIMEOUT: Duration = Duration::from_secs(12);

/// The last commit of each released realm that the mirror fetches again without bodies.
pub(crate) type FinalTransfers = Mutex<HashMap<RealmId, u64>>;

impl Context {
    pub fn register_successor_handler(self: &Arc<Self>) {
        self.register_call_handler(SUCCESSOR_CHANNEL, |context, session, commit, responder| {
            context.answer_in_background(session, responder, move |context, caller| {
                encode(&context.has_later_commit(caller, commit))
            })
        });
    }

    fn has_later_commit(
        &self,
        caller: &OrganizationId,
        (commit, hash): (CommitReference, Hash),
    ) -> bool {
        let CommitReference { realm, number } = commit;
        // After a fork, this node's log can continue after another commit with that number.
        let has_transfer = || {
            let transfers = self.ledgers.list_transfers(&realm, number..=number);
            transfers.is_ok_and(|transfers| transfers.iter().any(|transfer| transfer.hash == hash))
        };
        self.ledgers.select_ledger(&realm).is_some_and(|ledger| {
            ledger.get_head(&realm).is_some_and(|head| head.number > number)
                && ledger.get_last_visible_commit(&realm, caller) >= Some(number)
                && ledger.find_station_at(&realm, number) == Some(*caller)
                && has_transfer()
        })
    }

    /// Returns the number of the transfer with which this organization has left `realm`. The mirror
    /// then gets no later redaction, so it must hold no body.
    pub fn find_final_transfer(&self, realm: &RealmId) -> Option<u64> {
        let number = match self.ledgers.governed.get_head(realm) {
            Some(head) => {
                self.is_final_transfer(&self.ledgers.governed, &head).then_some(head.number)
            }
            None => self.final_transfers.lock().get(realm).copied(),
        };
        number.filter(|number| self.get_next_number(realm) <= number + 1)
    }

    fn is_final_transfer(&self, ledger: &Ledger, head: &RealmHead) -> bool {
        !ledger.has_current_organization(&head.realm, &self.organization)
            && ledger.find_station_at(&head.realm, head.number) == Some(self.organization)
    }

    fn has_mirrored_bodies(&self, realm: &RealmId) -> bool {
        self.ledgers.mirror.get_realm_usage(realm).is_some_and(|usage| usage.body_bytes > 0)
    }

    /// Drops each mirror that holds bodies in spite of [`Self::find_final_transfer`], such as one that
    /// a follower began before it had applied the transfer. It keeps those that a recovery may need.
    pub fn drop_final_copies(&self, released_realms: &[RealmId]) -> Result<()> {
        let Ok(_no_recovery) = self.recovery_lock.try_write() else { return Ok(()) };
        let mirror = &self.ledgers.mirror;
        for head in released_realms.iter().filter_map(|realm| mirror.get_head(realm)) {
            if self.has_mirrored_bodies(&head.realm)
                && self.is_final_transfer(mirror, &head)
                && self.is_connected_to(&head.station)
            {
                self.final_transfers.lock().insert(head.realm, head.number);
            }
        }
        for RealmHead { realm, .. } in mirror.list_heads() {
            if self.find_final_transfer(&realm).is_some()
                && self.has_mirrored_bodies(&realm)
                && self.get_stop_condition(&realm).is_none()
                && self.is_collecting_claims(&realm).is_none()
            {
                let mut batch = mirror.begin_batch();
                batch.drop_realm(&realm)?;
                batch.finish()?;
                self.resubscribe_to_all();
            }
        }
        Ok(())
    }

    /// Stores in the mirror each body of `realm` that it lacks, is entitled to, and finds in the governed
    /// ledger. The new station is no substitute, because its retention can expire them at any time.
    pub async fn copy_governed_bodies(self: &Arc<Self>, realm: RealmId) -> Result<()> {
        let Ledgers { governed, mirror } = &self.ledgers;
        require!(
            !mirror.has_dropped_uncovered_commits(&realm),
            StorageUnavailable,
            "the mirror has dropped commits that the realm's station has not announced as archived or backed up"
        );
        let plan = mirror.plan_body_repair(&realm, RepairScope::All, |state, circle| {
            is_entitled_to_circle(state, &self.organization, circle)
        })?;
        let Some(circles) = plan.map(|plan| Arc::new(plan.circles)) else { return Ok(()) };
        let end_number = governed.get_commit_count(&realm).min(mirror.get_commit_count(&realm));
        let mut start = Cursor { commit_number: 0, entry_index: 0 };
        while start.commit_number < end_number {
            let (mirror, circles) = (mirror.clone(), circles.clone());
            let read_page = move || {
                mirror.list_missing_bodies(&realm, start, |circle| circles.contains(circle))
            };
            let page = self.workers.run_job(true, read_page).await?;
            for cursor in page.bodies.iter().map(|body| body.position) {
                if cursor.commit_number < end_number {
                    self.copy_governed_body(realm, cursor).await?;
                }
            }
            start = page.next;
        }
        Ok(())
    }

    async fn copy_governed_body(self: &Arc<Self>, realm: RealmId, cursor: Cursor) -> Result<()> {
        let governed = self.ledgers.governed.clone();
        let stored =
            self.workers.run_job(true, move || governed.read_entry(&realm, cursor)).await?;
        let Some(BodyStatus::Present(body)) = stored.map(|stored| stored.body) else {
            return Ok(());
        };
        let _reservation = self.reserve_history_room(realm, body.content.len() as u64).await?;
        let (context, source) = (self.clone(), Link::Bulk(self.transport.local_node()));
        let store_body = move || context.store_late_bodies(source, realm, vec![(cursor, body)]);
        self.workers.run_job(true, store_body).await.map(drop)
    }

    /// Returns whether the station may release the realm whose governed head is its `transfer`.
    pub async fn prepare_release(self: &Arc<Self>, transfer: RealmHead) -> Result<bool> {
        let RealmHead { realm, number, station, commit_hash, .. } = transfer;
        if self.ledgers.governed.has_current_organization(&realm, &self.organization) {
            if !self.has_space_for_page() {
                tracing::warn!(%realm, "this node keeps a transferred realm until its mirror has a copy; raise disk_budget until the copy fits");
            }
            return Ok(false);
        }
        self.register_peer(station);
        let (link, request) = (
            Link::Organization(station),
            encode(&(CommitReference { realm, number }, commit_hash)),
        );
        let response = self.transport.call(link, SUCCESSOR_CHANNEL, &request, CALL_TIMEOUT).await?;
        let has_later_commit: bool = decode(&response)?;
        if !has_later_commit {
            return Ok(false);
        }
        // Only this station can certify the removal of an organization that left in its tenure.
        let copy = self.pull_commits(realm, Link::Bulk(self.transport.local_node()).into(), number);
        let has_ended = match copy.await {
            // The mirror fetches the rest from the next station.
            Err(FederationError::RealmStopped(_)) => self.is_copy_stalled(&realm).await,
            result => result.map(|()| self.get_next_number(&realm) > number)?,
        };
        Ok(has_ended && !self.has_mirrored_bodies(&realm))
    }

    /// Returns whether the mirror of `realm` waits for the room that the governed copy occupies.
    async fn is_copy_stalled(&self, realm: &RealmId) -> bool {
        if self.config.mirror_policy.kept_realms.contains(realm) || self.has_space_for_page() {
            return false;
        }
        let next_number = self.get_next_number(realm);
        sleep(STALL_TIMEOUT).await;
        !self.has_space_for_page() && self.get_next_number(realm) == next_number
    }

    pub fn has_space_for_page(&self) -> bool {
        self.ledgers.mirror.get_disk_budget().has_room(WriteClass::Bulk, MAX_PAGE_BYTES.into())
    }
}
