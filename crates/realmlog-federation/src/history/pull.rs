//! Pulls a range of commits from one source: pages are fetched and verified in parallel, and
//! applied in order. The mirror's head is the only state, so any pull resumes after a restart.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use realmlog_protocol::RealmId;
use realmlog_transport::Link;
use tokio_util::task::AbortOnDropHandle;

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
const MAX_PAGES_PER_BATCH: usize = 6;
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
            bytes_per_commit: INITIAL_BYTES_PER_COMMIT,
            window: 1,
            pages: VecDeque::new(),
        };
        while self.get_next_number(&realm) <= last_number {
            if !self.is_accepting_commits(&realm, origin) {
                return Err(FederationError::RealmStopped(realm));
            }
            pull.fill_window().await;
            pull.apply_next_pages().await?;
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

    /// Fails unless the mirror then holds all `pages`, which are consecutive. Those before one that
    /// relies on a retired key are applied in any case.
    pub(super) async fn apply_pages(
        self: &Arc<Self>,
        mut pages: Vec<VerifiedDelivery>,
    ) -> Result<()> {
        let Some(last_page) = pages.last() else { return Ok(()) };
        let (realm, last_number) = (last_page.get_realm(), last_page.get_last_number());
        let retired_index = pages.iter().position(|page| self.relies_on_retired_key(page));
        pages.truncate(retired_index.unwrap_or(pages.len()));
        if !pages.is_empty() {
            self.submit_realm_deliveries(realm, pages).await;
        }
        if retired_index.is_some() {
            return Err(FederationError::RetiredKey);
        }
        let next_number = self.get_next_number(&realm);
        if next_number <= last_number {
            return Err(FederationError::InvalidResponse(format!(
                "commit {next_number} was not accepted"
            )));
        }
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
        let page =
            self.workers.run_job(byte_count > MAX_INLINE_PAGE_BYTES, move || decode_page(&bytes));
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
        self.next_number = self.next_number.max(self.context.get_next_number(&self.realm));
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

    /// Applies the next page together with those after it that are already verified. Applying is the
    /// serial stage, and it is idle during each transfer to and from its thread.
    async fn apply_next_pages(&mut self) -> Result<()> {
        if self.pages.is_empty() {
            // Everything requested was applied, so the mirror has been reset since.
            self.next_number = 0;
        }
        let mut deliveries = Vec::new();
        let result = self.collect_pages(&mut deliveries).await;
        self.context.apply_pages(deliveries).await?;
        result.map(drop)
    }

    /// Adds consecutive pages to `deliveries`, and returns their reservations.
    async fn collect_pages(
        &mut self,
        deliveries: &mut Vec<VerifiedDelivery>,
    ) -> Result<Vec<Reservation>> {
        let mut reservations = Vec::new();
        while let Some(PageInFlight { request, task, reservation }) = self.pages.pop_front() {
            let page = task.await.map_err(|_| FederationError::ShuttingDown)??;
            let last_number = page.delivery.get_last_number();
            let byte_count =
                page.byte_count + page.delivery.bodies.len() as u64 * ENTRY_OVERHEAD_BYTES;
            self.bytes_per_commit = byte_count.div_ceil(last_number - request.first_number + 1);
            self.window = (2 * self.window)
                .min(MAX_PAGES_PER_THREAD * self.context.workers.get_thread_count());
            deliveries.push(page.delivery);

            let first_number =
                self.context.get_next_number(&self.realm).max(last_number.saturating_add(1));
            if first_number <= request.last_number {
                self.pages.push_front(
                    self.start_page(PageRequest { first_number, ..request }, reservation),
                );
                break;
            }
            reservations.push(reservation);
            if deliveries.len() == MAX_PAGES_PER_BATCH
                || self.pages.front().is_some_and(|next| !next.task.is_finished())
            {
                break;
            }
        }
        Ok(reservations)
    }
}
