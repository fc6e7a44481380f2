//! Keeps the mirror within the disk budget: live commits pause, and history waits for room.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use realmlog_protocol::{OrganizationId, RealmId};
use realmlog_store::disk::{RoomReservation, SMALL_LEDGER_DIVISOR, WriteClass};
use tokio::time::{Instant, sleep};

use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::intake::Origin;

/// What the live path may write after one check: this much, or this share of a small budget.
const MAX_UNCHECKED_BYTES: u64 = 4 << 20;
const UNCHECKED_BUDGET_DIVISOR: u64 = 16;
/// A page of at most this size fills a gap in the live stream, and has the same limit.
const MAX_LIVE_PAGE_BYTES: u64 = 128 << 10;
/// What a bundle part adds to the mirror's files.
const EVIDENCE_OBJECT_BYTES: u64 = 1_200;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const ROOM_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) fn estimate_evidence_bytes(object_count: usize) -> u64 {
    object_count as u64 * EVIDENCE_OBJECT_BYTES
}

impl Context {
    fn has_live_room(&self) -> bool {
        let budget = self.ledgers.mirror.get_disk_budget();
        let byte_count =
            MAX_UNCHECKED_BYTES.min(budget.get_limit_bytes() / UNCHECKED_BUDGET_DIVISOR);
        budget.has_room(WriteClass::Mirror, byte_count)
    }

    /// Returns whether the mirror stores no more of `realm`, because it cannot drop enough or fast enough.
    pub fn is_paused_for_space(&self, realm: &RealmId) -> bool {
        let is_paused = !self.has_live_room();
        if is_paused {
            self.record_pause();
        }
        is_paused || self.is_share_exhausted(realm)
    }

    fn record_pause(&self) {
        if !self.dropping.has_paused.swap(true, Ordering::Relaxed) {
            tracing::warn!("the disk budget is used up, so mirrored realms do not advance");
        }
    }

    /// Catches up once there is space again.
    pub fn resume_after_pause(&self) {
        if self.dropping.has_paused.load(Ordering::Relaxed) && self.has_live_room() {
            self.dropping.has_paused.store(false, Ordering::Relaxed);
            self.resubscribe_to_all();
        }
    }

    /// Reserves room for `byte_count` bytes of history, without displacing the own station's writes.
    pub fn try_reserve_history_room(&self, byte_count: u64) -> Option<RoomReservation> {
        self.try_reserve_mirror_room(byte_count, byte_count <= MAX_LIVE_PAGE_BYTES)
    }

    fn try_reserve_mirror_room(
        &self,
        byte_count: u64,
        has_live_limit: bool,
    ) -> Option<RoomReservation> {
        let (mirror, budget) = (&self.ledgers.mirror, self.ledgers.mirror.get_disk_budget());
        let is_mirror_small = || {
            let max_bytes = budget.get_limit_bytes() / SMALL_LEDGER_DIVISOR;
            mirror.measure_disk_usage().is_ok_and(|byte_count| byte_count < max_bytes)
        };
        let is_admitted = budget.has_room(WriteClass::Bulk, byte_count)
            || ((has_live_limit || is_mirror_small())
                && budget.has_room(WriteClass::Mirror, byte_count));
        is_admitted.then(|| budget.reserve_room(byte_count))
    }

    /// Like [`Self::try_reserve_history_room`], but waits while the node releases history.
    /// After a pause, or if that wait frees too little, history is admitted like live commits, provided
    /// that it fits below the limit of content.
    pub async fn reserve_history_room(
        &self,
        realm: RealmId,
        byte_count: u64,
    ) -> Result<RoomReservation> {
        let budget = self.ledgers.mirror.get_disk_budget();
        let reserve_room = || {
            let end_bytes = budget.get_used_bytes().saturating_add(byte_count);
            if end_bytes <= budget.get_class_limit(WriteClass::Content)
                && self.request_backlog_share(&realm, ROOM_TIMEOUT)
            {
                // This check also counts the reservations of other realms' pages.
                let room = self.try_reserve_mirror_room(byte_count, true);
                room.filter(|_| budget.has_room(WriteClass::Content, 0))
                    .or_else(|| self.try_reserve_history_room(byte_count))
            } else {
                self.try_reserve_history_room(byte_count)
            }
        };
        self.wait_for_room(realm, reserve_room).await
    }

    /// Waits for room for a page that a recovery copies from the governed ledger. The governed ledger
    /// alone may exceed the limit of history, so the first timeout sets `has_live_limit` for the rest of the copy.
    pub async fn reserve_copy_room(
        &self,
        realm: RealmId,
        byte_count: u64,
        has_live_limit: &mut bool,
    ) -> Result<RoomReservation> {
        if !*has_live_limit && let Ok(room) = self.reserve_history_room(realm, byte_count).await {
            return Ok(room);
        }
        *has_live_limit = true;
        self.wait_for_room(realm, || self.try_reserve_mirror_room(byte_count, true)).await
    }

    /// Waits for room for the bundles that a read of dropped history restores. However small each read
    /// is, they stop halfway between the limits of history and of content.
    pub(super) async fn reserve_read_room(
        &self,
        realm: RealmId,
        object_count: usize,
    ) -> Result<RoomReservation> {
        let (budget, byte_count) =
            (self.ledgers.mirror.get_disk_budget(), estimate_evidence_bytes(object_count));
        let max_bytes = budget
            .get_class_limit(WriteClass::Bulk)
            .midpoint(budget.get_class_limit(WriteClass::Content));
        let reserve_room = || {
            self.try_reserve_mirror_room(
                byte_count,
                budget.get_used_bytes().saturating_add(byte_count) <= max_bytes,
            )
        };
        self.wait_for_room(realm, reserve_room).await
    }

    async fn wait_for_room(
        &self,
        realm: RealmId,
        reserve_room: impl Fn() -> Option<RoomReservation>,
    ) -> Result<RoomReservation> {
        let deadline = Instant::now() + ROOM_TIMEOUT;
        while Instant::now() < deadline {
            if let Some(room) = reserve_room() {
                return Ok(room);
            }
            sleep(POLL_INTERVAL).await;
        }
        self.record_pause();
        Err(FederationError::RealmStopped(realm))
    }

    /// Waits for room that leaves enough for the pages before commit `first_number`. Returns `None`
    /// once the mirror has reached that commit.
    pub async fn reserve_spare_room(
        &self,
        realm: RealmId,
        first_number: u64,
        byte_count: u64,
    ) -> Option<RoomReservation> {
        loop {
            let room = self.ledgers.mirror.get_disk_budget().try_reserve_spare_room(byte_count);
            if room.is_some() || self.get_next_number(&realm) >= first_number {
                return room;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Like [`Self::reserve_history_room`], for a page from `origin` that `certifier` has certified.
    pub async fn reserve_replay_room(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        certifier: Option<OrganizationId>,
        byte_count: u64,
    ) -> Result<RoomReservation> {
        if let Some(room) = self.try_reserve_history_room(byte_count) {
            return Ok(room);
        }
        if certifier == self.get_mirrored_station(&realm) {
            self.start_station_search(realm, origin);
        }
        let room = self.reserve_history_room(realm, byte_count).await;
        room.inspect_err(|_| self.record_page_refusal(realm, byte_count))
    }
}
