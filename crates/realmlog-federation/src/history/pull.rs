//! Pulls a range of commits from one source: pages are fetched and verified in parallel, and
//! applied in order. The mirror's head is the only state, so any pull resumes after a restart.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use realmlog_protocol::RealmId;
use realmlog_transport::Link;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::apply_pages::ReadyPage;
use super::budgets::Reservation;
use crate::context::{Context, build_variant_error};
use crate::error::{FederationError, Result};
use crate::intake::{Delivery, Origin, VerifiedDelivery};
use crate::wire::{MAX_PAGE_BYTES, PageRequest, Request, Response, decode_page};

/// Limits the first page of a pull, which an unsigned claim can cause.
const MAX_COMMITS_IN_FIRST_PAGE: u64 = 32;
const MIN_PAGE_LIMIT_BYTES: u64 = 64 << 10;
const INITIAL_BYTES_PER_COMMIT: u64 = 4 << 10;
/// Bounds how long one page holds its realm's write lock.
const MAX_COMMITS_PER_PAGE: u64 = 1_024;
/// Verified pages that the applying thread can take without waiting for the runtime.
const MAX_READY_PAGES: usize = 6;
/// Keeps a thread busy while each page waits several round trips for itself and its evidence.
const MAX_PAGES_PER_THREAD: usize = 24;
/// A source counts an entry as about this much more than its compact encoding.
const ENTRY_OVERHEAD_BYTES: u64 = 128;
const MAX_INLINE_PAGE_BYTES: usize = 128 << 10;
const SMALL_PAGE_TIMEOUT: Duration = Duration::from_secs(3);
const LARGE_PAGE_TIMEOUT: Duration = Duration::from_secs(8);

pub(super) struct FetchedPage {
    pub delivery: VerifiedDelivery,
    byte_count: u64,
}

struct PageInFlight {
    request: PageRequest,
    task: AbortOnDropHandle<Result<FetchedPage>>,
    reservation: Reservation,
}

struct Pull {
    context: Arc<Context>,
    realm: RealmId,
    origin: Origin,
    last_number: u64,
    /// The first commit that has not been requested.
    next_number: u64,
    /// The first commit that has not been passed on to be applied.
    unsent_number: u64,
    bytes_per_commit: u64,
    /// Starts at 1 and doubles with each page, so that a failing source costs one request.
    window: usize,
    pages: VecDeque<PageInFlight>,
}

impl Context {
    /// Returns once the mirror holds `realm` through `last_number`.
    pub async fn pull_commits(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        last_number: u64,
    ) -> Result<()> {
        let mut pull = Pull {
            context: self.clone(),
            realm,
            origin,
            last_number,
            next_number: 0,
            unsent_number: 0,
            bytes_per_commit: INITIAL_BYTES_PER_COMMIT,
            window: 1,
            pages: VecDeque::new(),
        };
        while self.get_next_number(&realm) <= last_number {
            if !self.is_accepting_commits(&realm, origin) {
                return Err(FederationError::RealmStopped(realm));
            }
            let (sender, receiver) = mpsc::channel(MAX_READY_PAGES);
            // The pages before a failed fetch are still applied.
            let fetch_pages = async { Ok(pull.send_pages(sender).await) };
            let (fetch_result, ()) = tokio::try_join!(fetch_pages, self.apply_pages(receiver))?;
            fetch_result?;
        }
        Ok(())
    }

    /// Fetches one commit that may already be applied, and passes it through the intake, which
    /// compares it with the mirror.
    pub async fn compare_commit(
        self: &Arc<Self>,
        realm: RealmId,
        source: Link,
        number: u64,
    ) -> Result<()> {
        let request = PageRequest {
            realm,
            first_number: number,
            last_number: number,
            max_bytes: MAX_PAGE_BYTES,
        };
        let page = self.clone().fetch_page(source.into(), request).await?;
        self.submit_delivery_in_order(page.delivery).await;
        Ok(())
    }

    pub(super) async fn fetch_page(
        self: Arc<Self>,
        origin: Origin,
        request: PageRequest,
    ) -> Result<FetchedPage> {
        let is_small = u64::from(request.max_bytes) == MIN_PAGE_LIMIT_BYTES;
        let timeout = if is_small { SMALL_PAGE_TIMEOUT } else { LARGE_PAGE_TIMEOUT };
        let response = if origin.link == Link::Bulk(self.transport.local_node()) {
            // A former station starts its mirror from its own governed ledger.
            let context = self.clone();
            self.workers
                .run_job(true, move || context.serve_history(&context.organization, request))
                .await
        } else {
            let source = self.get_link_organization(origin.link);
            let _permit = self.page_budgets.reserve_request(source, request.max_bytes).await;
            self.call_peer(origin.link, &Request::History(request), timeout).await?
        };
        let Response::History(bytes) = response else { return Err(build_variant_error()) };
        self.counters.history_pages_fetched.add(1);
        let byte_count = bytes.len();
        let is_large = byte_count > MAX_INLINE_PAGE_BYTES || self.catch_up.is_busy();
        let page = self.workers.run_job(is_large, move || decode_page(&bytes));
        let page =
            page.await.map_err(|error| FederationError::InvalidResponse(error.to_string()))?;
        let run = &page.certified.run;
        if (run.realm, run.first_number) != (request.realm, request.first_number) {
            return Err(FederationError::InvalidResponse(format!(
                "it starts at commit {} of realm {}, expected commit {}",
                run.first_number, run.realm, request.first_number
            )));
        }
        let delivery = self.verify_with_evidence(Delivery::new(origin, page), &[]).await?;
        Ok(FetchedPage { delivery, byte_count: byte_count as u64 })
    }
}

impl Pull {
    async fn fill_window(&mut self) {
        self.next_number = self.next_number.max(self.unsent_number);
        let source = self.context.get_link_organization(self.origin.link);
        while self.pages.len() < self.window && self.next_number <= self.last_number {
            let request = self.plan_request();
            // Waiting while holding reservations could deadlock with other pulls.
            let reservation = self.context.page_budgets.reserve_bytes(
                source,
                request.max_bytes,
                self.pages.is_empty(),
            );
            let Some(reservation) = reservation.await else { return };
            self.next_number = request.last_number + 1;
            self.pages.push_back(self.start_page(request, reservation));
        }
    }

    /// Aims at half the byte limit, so that few pages end early.
    fn plan_request(&self) -> PageRequest {
        let max_count =
            if self.window == 1 { MAX_COMMITS_IN_FIRST_PAGE } else { MAX_COMMITS_PER_PAGE };
        let target_count =
            (u64::from(MAX_PAGE_BYTES) / 2 / self.bytes_per_commit).clamp(1, max_count);
        let last_number = self.last_number.min(self.next_number + target_count - 1);
        let expected_bytes = (last_number - self.next_number + 1) * self.bytes_per_commit;
        let max_bytes = (2 * expected_bytes).clamp(MIN_PAGE_LIMIT_BYTES, MAX_PAGE_BYTES.into());
        PageRequest {
            realm: self.realm,
            first_number: self.next_number,
            last_number,
            max_bytes: max_bytes as u32,
        }
    }

    fn start_page(&self, request: PageRequest, reservation: Reservation) -> PageInFlight {
        let task = tokio::spawn(self.context.clone().fetch_page(self.origin, request));
        PageInFlight { request, task: AbortOnDropHandle::new(task), reservation }
    }

    /// Sends the pages from the mirror's head through `last_number`. It reads the head only once,
    /// because the applying thread holds the realm's lock nearly all the time.
    async fn send_pages(&mut self, sender: mpsc::Sender<ReadyPage>) -> Result<()> {
        (self.next_number, self.unsent_number) = (0, self.context.get_next_number(&self.realm));
        loop {
            self.fill_window().await;
            let Some(page) = self.pages.pop_front() else { return Ok(()) };
            let is_first = self.window == 1;
            let page = self.complete_page(page).await?;
            if is_first {
                // The window opens only once the mirror has accepted a page of this source.
                self.context.apply_page(page.delivery).await?;
            } else {
                sender.send(page).await.map_err(|_| FederationError::ShuttingDown)?;
            }
        }
    }

    /// Waits for `page`, and requests the rest of its range if it ends early.
    async fn complete_page(&mut self, page: PageInFlight) -> Result<ReadyPage> {
        let PageInFlight { request, task, reservation } = page;
        let FetchedPage { delivery, byte_count } =
            task.await.map_err(|_| FederationError::ShuttingDown)??;
        self.context.check_page_keys(&delivery)?;
        let last_number = delivery.get_last_number();
        let byte_count = byte_count + delivery.bodies.len() as u64 * ENTRY_OVERHEAD_BYTES;
        self.bytes_per_commit = byte_count.div_ceil(last_number - request.first_number + 1);
        self.window =
            (2 * self.window).min(MAX_PAGES_PER_THREAD * self.context.workers.get_thread_count());
        self.unsent_number = self.unsent_number.max(last_number.saturating_add(1));
        if self.pages.is_empty() {
            // No later page is requested, so the rest is planned anew with the measured size.
            self.next_number = self.unsent_number;
        }
        if self.pages.is_empty() || self.unsent_number > request.last_number {
            return Ok(ReadyPage { delivery, reservation: Some(reservation) });
        }
        let rest = PageRequest { first_number: self.unsent_number, ..request };
        self.pages.push_front(self.start_page(rest, reservation));
        Ok(ReadyPage { delivery, reservation: None })
    }
}
