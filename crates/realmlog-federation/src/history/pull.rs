//! Pulls a range of commits from one source: pages are fetched and verified in parallel, and
//! applied in order. The mirror's head is the only state, so any pull resumes after a restart.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use realmlog_ledger::HistoryRequest;
use realmlog_protocol::{RealmId, encode};
use realmlog_transport::{Link, Priority};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::apply_pages::ReadyPage;
use super::budgets::Reservation;
use super::page_plan::{MIN_PAGE_LIMIT_BYTES, PagePlan};
use crate::context::{Context, build_variant_error, decode_response};
use crate::error::{FederationError, Result};
use crate::intake::{Delivery, Origin, VerifiedDelivery};
use crate::wire::{
    ByteMessage, MAX_PAGE_BYTES, PageRequest, REQUEST_CHANNEL, Request, decode_shared_page,
};

/// Verified pages that the applying thread can take without waiting for the runtime.
const MAX_READY_PAGES: usize = 6;
/// Keeps a thread busy while each page waits several round trips for itself and its evidence.
const MAX_PAGES_PER_THREAD: usize = 24;
/// The window after the first page. It then doubles with each page that arrives.
const INITIAL_WINDOW: usize = 8;
const MAX_INLINE_PAGE_BYTES: usize = 128 << 10;
/// How long a source may take to start a page.
const SMALL_PAGE_TIMEOUT: Duration = Duration::from_secs(3);
const LARGE_PAGE_TIMEOUT: Duration = Duration::from_secs(8);

/// What is known of a page before it is verified.
struct Arrival {
    first_number: u64,
    last_number: u64,
    /// As its source counts it.
    byte_count: u64,
}

struct PageInFlight {
    request: PageRequest,
    /// The page's last commit, once it has arrived.
    last_number: Option<u64>,
    task: AbortOnDropHandle<Result<VerifiedDelivery>>,
    reservation: Reservation,
}

struct Pull {
    context: Arc<Context>,
    origin: Origin,
    plan: PagePlan,
    last_number: u64,
    /// The first commit that has not been passed on to be applied.
    unsent_number: u64,
    /// 1 until the mirror has accepted a page, so that a failing source costs one request.
    window: usize,
    /// By their first commit.
    pages: BTreeMap<u64, PageInFlight>,
    arrivals: mpsc::UnboundedReceiver<Arrival>,
    arrival_sender: mpsc::UnboundedSender<Arrival>,
}

impl Context {
    /// Returns once the mirror holds `realm` through `last_number`.
    pub async fn pull_commits(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        last_number: u64,
    ) -> Result<()> {
        while self.get_next_number(&realm) <= last_number {
            if !self.is_accepting_commits(&realm, origin) {
                return Err(FederationError::RealmStopped(realm));
            }
            let pull = Pull::new(self.clone(), realm, origin, last_number);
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
        let request = PageRequest::for_commit(realm, number, MAX_PAGE_BYTES);
        let page = self.clone().fetch_page(source.into(), request).await?;
        self.submit_delivery_in_order(page).await;
        Ok(())
    }

    pub(crate) async fn fetch_page(
        self: Arc<Self>,
        origin: Origin,
        request: PageRequest,
    ) -> Result<VerifiedDelivery> {
        self.verify_with_evidence(self.download_page(origin, request).await?, &[]).await
    }

    async fn download_page(
        self: &Arc<Self>,
        origin: Origin,
        request: PageRequest,
    ) -> Result<Delivery> {
        let is_small = u64::from(request.max_bytes) == MIN_PAGE_LIMIT_BYTES;
        let timeout = if is_small { SMALL_PAGE_TIMEOUT } else { LARGE_PAGE_TIMEOUT };
        let bytes = if origin.link == Link::Bulk(self.transport.local_node()) {
            // A former station starts its mirror from its own governed ledger.
            let context = self.clone();
            let serve =
                move || encode(&context.serve_history(&context.organization, request, true));
            extract_page(self.workers.run_job(true, serve).await.into())?
        } else {
            let source = self.get_link_organization(origin.link);
            let _permit = self.page_budgets.reserve_request(source, request.max_bytes).await;
            // The runs that a relay tree has queued behind a gap are of no use before it is filled.
            let is_urgent = request.first_number == self.get_next_number(&request.realm)
                && self.is_in_relay_tree(&request.realm);
            let channel = REQUEST_CHANNEL.with_priority(if is_urgent {
                Priority::High
            } else {
                Priority::Low
            });
            let session = self.get_call_session(origin.link, timeout).await?;
            let request = encode(&Request::History(request));
            let response = session.call_with_idle_timeout(channel, &request, timeout).await?;
            extract_page(response).inspect(|_| self.page_budgets.record_arrival(source))?
        };
        self.counters.history_pages_fetched.add(1);
        let is_large = bytes.len() > MAX_INLINE_PAGE_BYTES || self.catch_up.is_busy();
        let page = self.workers.run_job(is_large, move || decode_shared_page(&bytes));
        let mut page =
            page.await.map_err(|error| FederationError::InvalidResponse(error.to_string()))?;
        let run = &page.certified.run;
        if (run.realm, run.first_number) != (request.realm, request.first_number) {
            return Err(FederationError::InvalidResponse(format!(
                "it starts at commit {} of realm {}, expected commit {}",
                run.first_number, run.realm, request.first_number
            )));
        }
        let end_number = run.first_number.saturating_add(run.commits.len() as u64);
        if self.find_final_transfer(&run.realm).is_some_and(|number| end_number <= number + 1) {
            page.bodies.fill(None);
        }
        Ok(Delivery::new(origin, page))
    }
}

/// Returns the page in the encoded response `payload`, without copying it.
fn extract_page(payload: Bytes) -> Result<Bytes> {
    match ByteMessage::History.extract_content(&payload) {
        Some(page) => Ok(page),
        None => Err(decode_response(&payload).err().unwrap_or_else(build_variant_error)),
    }
}

impl Arrival {
    /// A failed request counts as complete. It ends the pull once the pages before it are sent.
    fn new(request: &PageRequest, page: Option<&Delivery>) -> Self {
        let PageRequest { first_number, last_number, max_bytes, .. } = *request;
        let Some(page) = page else {
            return Self { first_number, last_number, byte_count: (max_bytes / 2).into() };
        };
        // Bodies are counted by their headers, because a source sizes a page before it withholds any.
        let entries = page.run.certified.run.commits.iter().flat_map(|commit| &commit.entries);
        let lengths = entries.map(|entry| entry.event.body.map_or(0, |digest| digest.length));
        Self {
            first_number,
            last_number: page.get_last_number(),
            byte_count: lengths
                .map(|length| HistoryRequest::estimate_entry_bytes(length as usize) as u64)
                .sum(),
        }
    }
}

impl Pull {
    /// Reads the mirror's head only here, because the applying thread then holds the realm's lock
    /// nearly all the time.
    fn new(context: Arc<Context>, realm: RealmId, origin: Origin, last_number: u64) -> Self {
        let unsent_number = context.get_next_number(&realm);
        let plan =
            PagePlan::new(realm, unsent_number, last_number, context.is_in_relay_tree(&realm));
        let (arrival_sender, arrivals) = mpsc::unbounded_channel();
        let pages = BTreeMap::new();
        Self {
            context,
            origin,
            plan,
            last_number,
            unsent_number,
            window: 1,
            pages,
            arrivals,
            arrival_sender,
        }
    }

    /// Sends the pages of the plan in order.
    async fn send_pages(mut self, sender: mpsc::Sender<ReadyPage>) -> Result<()> {
        while self.unsent_number <= self.last_number {
            self.fill_window().await;
            let Some(mut first) = self.pages.first_entry() else { break };
            let is_next = *first.key() <= self.unsent_number;
            let complete_first =
                async { (sender.reserve().await, (&mut first.get_mut().task).await) };
            let (permit, result) = tokio::select! {
                biased;
                Some(arrival) = self.arrivals.recv() => {
                    self.record_arrival(arrival);
                    continue;
                }
                completion = complete_first, if is_next => completion,
            };
            let permit = permit.map_err(|_| FederationError::ShuttingDown)?;
            let delivery = result.map_err(|_| FederationError::ShuttingDown)??;
            while let Ok(arrival) = self.arrivals.try_recv() {
                self.record_arrival(arrival);
            }
            let Some((_, PageInFlight { reservation, .. })) = self.pages.pop_first() else {
                continue;
            };
            let last_number = delivery.get_last_number();
            if last_number < self.unsent_number {
                // An earlier page went on to the next commit that had a certificate.
                continue;
            }
            self.context.check_page_keys(&delivery)?;
            self.unsent_number = last_number.saturating_add(1);
            self.plan.cover_commits(0, last_number);
            if self.window == 1 {
                self.context.apply_page(delivery).await?;
                self.window = INITIAL_WINDOW;
            } else {
                permit.send(ReadyPage { delivery, reservation });
            }
        }
        Ok(())
    }

    fn record_arrival(&mut self, Arrival { first_number, last_number, byte_count }: Arrival) {
        if let Some(page) = self.pages.get_mut(&first_number) {
            page.last_number = Some(last_number);
            page.reservation.shrink_to_page(byte_count);
            if self.window > 1 {
                let thread_count = self.context.workers.get_thread_count();
                self.window = (2 * self.window).min(MAX_PAGES_PER_THREAD * thread_count);
            }
            self.plan.record_page(&page.request, last_number, byte_count);
            if let Some(last_sent) = self.unsent_number.checked_sub(1) {
                self.plan.cover_commits(0, last_sent);
            }
        }
    }

    /// Requests the earliest commits that no page covers, as far as the window and the budget allow.
    async fn fill_window(&mut self) {
        let source = self.context.get_link_organization(self.origin.link);
        while let Some(request) = self.plan.get_next_request() {
            if let Some(page) = self.pages.get(&request.first_number) {
                // Pages that overlap have left a gap that a request covers already.
                let last_number = page.last_number.unwrap_or(page.request.last_number);
                self.plan.cover_commits(request.first_number, last_number);
                continue;
            }
            let budgets = &self.context.page_budgets;
            // Waiting while holding reservations could deadlock with other pulls.
            let may_wait = self.pages.is_empty();
            let reservation = match self.pages.len() < self.window {
                true => budgets.reserve_bytes(source, request.max_bytes, may_wait).await,
                false => None,
            };
            match reservation {
                Some(reservation) => self.start_page(request, reservation),
                None if self.discard_last_page(request.first_number) => {}
                None => return,
            }
        }
    }

    /// Frees room for the commits from `gap_number`, if most pages lie behind them and wait for them.
    /// A page that has not arrived stays, since it counts against the source's limit.
    fn discard_last_page(&mut self, gap_number: u64) -> bool {
        let is_urgent = 2 * self.pages.range(..gap_number).count() < self.pages.len();
        let Some(last) = self.pages.last_entry().filter(|_| is_urgent) else { return false };
        let Some(last_number) = last.get().last_number else { return false };
        self.plan.uncover_commits(last.remove_entry().0, last_number);
        true
    }

    fn start_page(&mut self, request: PageRequest, reservation: Reservation) {
        let (context, origin, arrivals) =
            (self.context.clone(), self.origin, self.arrival_sender.clone());
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            let page = context.download_page(origin, request).await;
            let _ = arrivals.send(Arrival::new(&request, page.as_ref().ok()));
            context.verify_pulled_page(page?).await
        }));
        self.plan.cover_commits(request.first_number, request.last_number);
        let page = PageInFlight { request, last_number: None, task, reservation };
        self.pages.insert(request.first_number, page);
    }
}
