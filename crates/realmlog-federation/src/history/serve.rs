//! Answers history requests from either ledger, on any node.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use realmlog_core::is_bug_planted;
use realmlog_ledger::{HistoryPage, HistoryRequest, LedgerError, OversizedRun};
use realmlog_protocol::{CertifiedRun, Commit, OrganizationId, RealmId};
use realmlog_store::StoreError;

use crate::bodies::is_entitled_to_circle;
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::wire::{MAX_PAGE_BYTES, PageRequest, Response, RunWithBodies, encode_page};

/// A follower applies a commit up to 450 ms after its leader.
const REPLICATION_TIMEOUT: Duration = Duration::from_millis(900);
const REPLICATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Context {
    /// A station's leader announces a commit before its followers have applied it. Without this
    /// wait, `caller` would pull it from the leader after all.
    pub async fn wait_for_replication(&self, request: &PageRequest, caller: &OrganizationId) {
        let is_behind = || {
            let head = self.ledgers.governed.get_head(&request.realm);
            head.is_some_and(|head| {
                head.station == self.organization && head.number < request.first_number
            })
        };
        let deadline = Instant::now() + REPLICATION_TIMEOUT;
        while is_behind()
            && !self.is_gateway()
            && self.is_current_receiver(&request.realm, caller)
            && Instant::now() < deadline
        {
            tokio::time::sleep(REPLICATION_POLL_INTERVAL).await;
        }
    }

    /// Without `allows_succession`, the page ends before the first commit in the extended format.
    pub fn serve_history(
        &self,
        caller: &OrganizationId,
        request: PageRequest,
        allows_succession: bool,
    ) -> Response {
        let page = match allows_succession {
            true => self.read_entitled_page(caller, request),
            false => self.read_page_before_succession(caller, request),
        };
        match page {
            Ok(page) => {
                let bytes = encode_page(&page);
                self.counters.history_pages_served.add(1);
                self.counters.history_bytes_served.add(bytes.len());
                Response::History(bytes)
            }
            Err(FederationError::Ledger(LedgerError::Store(StoreError::RemoteUnavailable(_))))
                if self.has_certified_head(caller, &request.realm) =>
            {
                Response::Dropped
            }
            Err(FederationError::Dropped) => Response::Dropped,
            Err(error) if error.is_transient() => Response::Unavailable,
            Err(_) => Response::NotFound,
        }
    }

    /// Names the former station that can certify the last commit of `realm` that `caller` may receive.
    pub fn serve_removal_station(&self, caller: &OrganizationId, realm: &RealmId) -> Response {
        let find_station = || {
            let number = self.get_last_visible_commit(realm, caller)?;
            let ledger = self.ledgers.select_ledger(realm)?;
            let station = ledger.find_station_at(realm, number)?;
            (station != self.organization && !ledger.has_current_organization(realm, caller))
                .then_some(station)
        };
        find_station().map_or(Response::NotFound, Response::RemovalStation)
    }

    /// Returns whether `caller` certified the mirror's head. It asks for such a log only after a loss.
    fn has_certified_head(&self, caller: &OrganizationId, realm: &RealmId) -> bool {
        let station = self
            .ledgers
            .mirror
            .read_membership(realm, |state| state.find_station_at(state.get_head()?.header.number));
        station == Some(Some(*caller))
    }

    fn read_page_before_succession(
        &self,
        caller: &OrganizationId,
        request: PageRequest,
    ) -> Result<RunWithBodies> {
        let find_succession = |page: &RunWithBodies| {
            page.certified.run.commits.iter().position(Commit::has_extended_format)
        };
        let page = self.read_entitled_page(caller, request)?;
        let page = match find_succession(&page) {
            None => return Ok(page),
            Some(0) => return Err(FederationError::Unavailable),
            Some(index) => {
                let last_number = request.first_number + index as u64 - 1;
                self.read_entitled_page(caller, PageRequest { last_number, ..request })?
            }
        };
        // A mirror extends a page to its next certificate.
        if find_succession(&page).is_some() { Err(FederationError::Unavailable) } else { Ok(page) }
    }

    fn read_entitled_page(
        &self,
        caller: &OrganizationId,
        request: PageRequest,
    ) -> Result<RunWithBodies> {
        let realm = &request.realm;
        if self.is_salvaged_commit(realm, request.first_number, caller) {
            return self.read_salvaged_page(request);
        }
        let last_visible =
            self.get_last_visible_commit(realm, caller).ok_or(FederationError::NotFound)?;
        if request.is_authority_probe()
            && !is_bug_planted("denial_by_mirror")
            && !self.has_authority(realm, request.first_number)
        {
            return Err(FederationError::Unavailable);
        }
        if request.is_for_dropped_commits()
            && self
                .ledgers
                .governed
                .get_head(realm)
                .is_none_or(|head| head.number < request.first_number)
            && request.first_number < self.ledgers.mirror.count_remote_commits(realm)
        {
            return Err(FederationError::NotFound);
        }
        // A mirror fetches omitted bodies later. A reader of dropped commits would take them for gone.
        let oversized_run = match request.is_for_dropped_commits() {
            true => OversizedRun::Complete,
            false => OversizedRun::OmitBodies,
        };
        let request = HistoryRequest {
            first_number: request.first_number,
            last_number: request.last_number.min(last_visible),
            max_bytes: request.max_bytes.min(MAX_PAGE_BYTES) as usize,
            include_bodies: true,
        };
        if request.first_number > request.last_number {
            return Err(FederationError::NotFound);
        }
        let mut page = self.read_certified_page(realm, request, last_visible, oversized_run)?;
        // A copy for a transfer has the bodies of every circle, which no mirror may keep if it fails.
        if *caller != self.organization || self.ledgers.governed.has_incoming_copy(realm) {
            self.remove_unentitled_bodies(caller, &mut page).ok_or(FederationError::NotFound)?;
        }
        Ok(page)
    }

    /// A mirror, and a governed ledger during a recovery, have certificates but may lack bodies.
    pub fn has_authority(&self, realm: &RealmId, number: u64) -> bool {
        self.ledgers.governed.get_head(realm).is_some_and(|head| head.number >= number)
            && self.certify_commits(&[]).is_some()
    }

    /// Certifies commits of the own tenure on demand, and otherwise uses a stored certificate.
    fn read_certified_page(
        &self,
        realm: &RealmId,
        request: HistoryRequest,
        last_visible: u64,
        oversized_run: OversizedRun,
    ) -> Result<RunWithBodies> {
        let page = self.read_page(realm, request, last_visible, oversized_run)?;
        let HistoryPage { run, last_commit_hash, certificate, bodies, .. } =
            page.ok_or(FederationError::NotFound)?;
        let certificate = certificate.or_else(|| self.certify_commits(&[last_commit_hash])?.pop());
        let certificate = certificate.ok_or(FederationError::Unavailable)?;
        Ok(RunWithBodies { certified: CertifiedRun { run, certificate }, bodies })
    }

    fn read_page(
        &self,
        realm: &RealmId,
        request: HistoryRequest,
        last_visible: u64,
        oversized_run: OversizedRun,
    ) -> Result<Option<HistoryPage>> {
        // If no requested commit has a certificate, the page extends to the first one that does.
        let extended = HistoryRequest { last_number: last_visible, max_bytes: 0, ..request };
        for ledger in [&self.ledgers.governed, &self.ledgers.mirror] {
            if ledger.get_head(realm).is_none_or(|head| head.number < request.first_number) {
                continue;
            }
            for request in [&request, &extended] {
                if let Some(page) = ledger.read_bounded_page(realm, request, oversized_run)? {
                    return Ok(Some(page));
                }
            }
        }
        // A removed organization needs a certificate of exactly its removal, which nobody may have
        // stored. Only the station of that commit can make one, also after it has released the realm.
        let mirror = &self.ledgers.mirror;
        let station = mirror.find_station_at(realm, last_visible);
        if last_visible + 1 < self.get_next_number(realm) && station == Some(self.organization) {
            return Ok(mirror.read_page_to_certify(realm, &extended, oversized_run)?);
        }
        Ok(None)
    }

    fn remove_unentitled_bodies(
        &self,
        caller: &OrganizationId,
        page: &mut RunWithBodies,
    ) -> Option<()> {
        let run = &page.certified.run;
        let entries = run.commits.iter().flat_map(|commit| &commit.entries);
        let circles: Vec<_> = entries.map(|entry| entry.event.find_body_circle()).collect();
        let mut entitlements: HashMap<_, _> =
            circles.iter().map(|circle| (*circle, false)).collect();
        let expiry =
            self.ledgers.select_ledger(&run.realm)?.read_membership(&run.realm, |state| {
                for (circle, is_entitled) in &mut entitlements {
                    *is_entitled = is_entitled_to_circle(state, caller, circle);
                }
                self.build_expiry_filter(state, caller)
            })?;
        let mut bodies = circles.iter().zip(&mut page.bodies);
        for (number, commit) in (run.first_number..).zip(&run.commits) {
            for (entry, (circle, body)) in commit.entries.iter().zip(&mut bodies) {
                let is_expired = expiry.is_expired(&entry.event, number, commit.timestamp);
                body.take_if(|_| is_expired || !entitlements[circle]);
            }
        }
        Some(())
    }
}
