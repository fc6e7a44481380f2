//! Applies verified pages in order. This is the serial stage of a replay, so its thread takes the
//! next page without returning to the runtime.

use std::sync::Arc;

use realmlog_protocol::RealmId;
use realmlog_store::disk::RoomReservation;
use tokio::sync::mpsc::Receiver;

use super::budgets::Reservation;
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::intake::VerifiedDelivery;
use crate::workers::run_by_size;

/// A page that has passed [`Context::check_page_keys`].
pub(super) struct ReadyPage {
    pub delivery: VerifiedDelivery,
    pub reservation: Reservation,
}

impl Context {
    /// Fails if `page` relies on a retired key.
    pub(super) fn check_page_keys(&self, page: &VerifiedDelivery) -> Result<()> {
        if self.relies_on_retired_key(page) { Err(FederationError::RetiredKey) } else { Ok(()) }
    }

    /// Fails unless the mirror then holds `page`.
    pub(super) async fn apply_page(self: &Arc<Self>, page: VerifiedDelivery) -> Result<()> {
        self.check_page_keys(&page)?;
        let _room = self.reserve_page_room(&page).await?;
        self.prepare_mirror_state(page.get_realm(), page.get_state_use()).await?;
        let context = self.clone();
        self.run_as_writer(page.get_realm(), page.is_large(), move || context.write_page(page))
            .await
    }

    /// Applies consecutive `pages` until the channel closes or one is not accepted.
    pub(super) async fn apply_pages(
        self: &Arc<Self>,
        mut pages: Receiver<ReadyPage>,
    ) -> Result<()> {
        let mut next_page = pages.recv().await;
        while let Some(page) = next_page {
            let (context, realm, is_large) =
                (self.clone(), page.delivery.get_realm(), page.delivery.is_large());
            let room = self.reserve_page_room(&page.delivery).await?;
            self.prepare_mirror_state(realm, page.delivery.get_state_use()).await?;
            let write_pages =
                move || context.write_ready_pages(page, room, &mut pages).map(|next| (next, pages));
            (next_page, pages) = self.run_as_writer(realm, is_large, write_pages).await?;
            if next_page.is_none() {
                next_page = pages.recv().await;
            }
        }
        Ok(())
    }

    async fn reserve_page_room(
        self: &Arc<Self>,
        page: &VerifiedDelivery,
    ) -> Result<RoomReservation> {
        let (realm, byte_count) = (page.get_realm(), page.estimate_stored_bytes());
        let certifier = Some(page.run.certifier.organization);
        self.reserve_replay_room(realm, page.origin, certifier, byte_count).await
    }

    /// Makes `write` the writer of `realm`, which it must release, and runs it on a suitable thread.
    async fn run_as_writer<T: Send + 'static>(
        &self,
        realm: RealmId,
        is_large: bool,
        write: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let permit = match !is_large && self.catch_up.is_busy() {
            true => self.page_budgets.small_page_writers.acquire().await.ok(),
            false => None,
        };
        self.intake.acquire_writer(realm).await;
        run_by_size(is_large || permit.is_some(), write)
            .await
            .ok_or(FederationError::ShuttingDown)?
    }

    /// Applies `page` and, if it is large, those that are ready by then. The caller is the writer.
    /// Returns a page that it has taken and cannot apply at once.
    fn write_ready_pages(
        self: &Arc<Self>,
        mut page: ReadyPage,
        mut room: RoomReservation,
        later_pages: &mut Receiver<ReadyPage>,
    ) -> Result<Option<ReadyPage>> {
        let (realm, is_large) = (page.delivery.get_realm(), page.delivery.is_large());
        loop {
            self.write_page(page.delivery)?;
            drop((page.reservation, room));
            let Some(next_page) = is_large.then(|| later_pages.try_recv().ok()).flatten() else {
                return Ok(None);
            };
            let next_room =
                self.try_reserve_history_room(next_page.delivery.estimate_stored_bytes());
            let is_ready = !self.needs_state_preparation(&next_page.delivery);
            match next_room.filter(|_| is_ready && self.intake.try_acquire_writer(realm)) {
                Some(next_room) => (page, room) = (next_page, next_room),
                None => return Ok(Some(next_page)),
            }
        }
    }

    /// The caller is the realm's writer, and stops being it.
    fn write_page(self: &Arc<Self>, page: VerifiedDelivery) -> Result<()> {
        let (realm, origin, last_number) = (page.get_realm(), page.origin, page.get_last_number());
        self.write_pulled_delivery(page);
        let next_number = self.get_next_number(&realm);
        if next_number > last_number {
            self.start_station_search(realm, origin);
            Ok(())
        } else if self.is_accepting_commits(&realm, origin) {
            Err(FederationError::InvalidResponse(format!("commit {next_number} was not accepted")))
        } else {
            Err(FederationError::RealmStopped(realm))
        }
    }
}
