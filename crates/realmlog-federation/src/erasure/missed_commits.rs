//! Follows the realms whose commits the mirror refuses for lack of disk space or memory, without storing them.
//!
//! A node that lacks room for a realm and knows of a later commit does not serve its stored state. It reads
//! the certified commits from whoever has them, erases what their valid redactions cover, and keeps the last
//! head, which its clients need as a basis. That head is a durable floor, so the pause outlasts a restart.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use realmlog_core::{SignaturePolicy, VerifiedStation, Verifier};
use realmlog_ledger::{RealmHead, ScannedView, TransferCommit};
use realmlog_protocol::{
    Action, CertifiedRun, Commit, CommitCertificate, Entry, Hash, Identity, OrganizationId, RealmId,
};
use realmlog_transport::{Link, NodeId};
use tokio::time::Instant;

use super::missed_entries::MissedChanges;
use crate::RealmCondition;
use crate::context::{Context, build_variant_error};
use crate::error::{FederationError, Result};
use crate::wire::{PageRequest, RefusedHead, Request, Response, decode_page};
use crate::workers::run_by_size;

/// A mirror that is dropping history refuses commits for a moment, which is an ordinary lag.
const MAX_BUDGET_PAUSE: Duration = Duration::from_secs(10);
/// A gateway repeats its refusal in every round of maintenance for as long as it lacks room.
const GATEWAY_REFUSAL_TIMEOUT: Duration = Duration::from_secs(10);
const PAGE_BYTES: u32 = 1 << 20;
/// The most pages under a retired key that one later certificate can prove.
const MAX_UNPROVEN_PAGE_COUNT: usize = 16_384;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct MissedCommits {
    realms: Mutex<HashMap<RealmId, PausedRealm>>,
    /// The organizations and siblings from which a task is reading.
    scanning_sources: Mutex<HashSet<Link>>,
}

struct PausedRealm {
    /// The hash of the mirror's head. The other fields start anew when it changes.
    stored_hash: Hash,
    /// From when the lag is no ordinary one.
    effective_at: Instant,
    /// The last commit that is known to exist. The realm is paused only if it follows the mirror's head.
    claimed_number: u64,
    /// The last commit that each source has offered. The station of `scanned_head` may be a former one.
    claims: HashMap<Link, u64>,
    /// The number of `scanned_head` in the previous round of maintenance.
    previous_number: Option<u64>,
    /// The last commit whose redactions have been carried out.
    scanned_head: RealmHead,
    changes: Arc<MissedChanges>,
    /// The proof of `scanned_head`.
    certifier: Certifier,
    /// The mirror's head or the last scanned transfer, and the changes through it.
    tenure_start: (RealmHead, Arc<MissedChanges>),
    refusal: Option<Refusal>,
    /// When a gateway last announced its refusal.
    gateway_refused_at: Option<Instant>,
    /// The last scanned commit with a redaction whose value a skipped record write may have replaced.
    rescan_end: u64,
    rescan: Option<Rescan>,
    /// The last commit hashes of the pages that only a later certificate proves, and that proof.
    proven_pages: Option<(BTreeMap<u64, Hash>, Certifier)>,
    /// How many of the redactions after a missed close have been read.
    closed_redaction_count: u64,
}

/// The key that has certified a head, or `None` for a head up to a transfer, which outlasts every key.
type Certifier = Option<Arc<VerifiedStation>>;

/// How far the missed commits have been read a second time, with their record writes.
#[derive(Clone)]
struct Rescan {
    head: RealmHead,
    changes: Arc<MissedChanges>,
    certifier: Certifier,
}

/// Why the commit after the mirror's head is missing, where only an attempt to get it shows that.
/// Pulls go on, and end the pause if one succeeds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Refusal {
    Gateway,
    /// A page of history, which has a lower disk limit than live commits.
    Page {
        byte_count: u64,
    },
    Memory,
}

impl PausedRealm {
    fn new(head: RealmHead) -> Self {
        Self {
            stored_hash: head.commit_hash,
            effective_at: Instant::now() + MAX_BUDGET_PAUSE,
            claimed_number: head.number,
            claims: HashMap::default(),
            previous_number: None,
            scanned_head: head,
            changes: Arc::default(),
            refusal: None,
            gateway_refused_at: None,
            certifier: None,
            tenure_start: (head, Arc::default()),
            rescan_end: head.number,
            rescan: None,
            proven_pages: None,
            closed_redaction_count: 0,
        }
    }

    fn record_claim(&mut self, source: Link, number: u64) {
        let claim = self.claims.entry(source).or_default();
        *claim = number.max(*claim);
    }

    /// Returns the last commit to request from `source`.
    fn get_last_number(&self, source: Link) -> u64 {
        let number = self.claims.get(&source).copied().unwrap_or(0);
        match source == Link::Organization(self.scanned_head.station) {
            true => number.max(self.claimed_number),
            false => number,
        }
    }

    /// Lists the sources to read from in this round. Others than the station count only if the previous
    /// round has read nothing.
    fn select_sources(&mut self, has_rescan: bool) -> Vec<Link> {
        let number = self.scanned_head.number;
        let mut sources = HashSet::from_iter([Link::Organization(self.scanned_head.station)]);
        if self.previous_number.replace(number).is_none_or(|previous| previous == number) {
            sources.extend(self.claims.keys());
        }
        sources.retain(|source| has_rescan || self.get_last_number(*source) > number);
        sources.extend(
            self.changes.is_closed().then_some(Link::Organization(self.scanned_head.station)),
        );
        Vec::from_iter(sources)
    }

    /// Scans the tenure again after a change of its station's key, since a recovery may have lost commits.
    fn discard_retired_scan(&mut self, context: &Context) {
        if self.certifier.take_if(|key| context.key_epochs.is_retired(key)).is_some() {
            (self.scanned_head, self.changes) = self.tenure_start.clone();
            self.closed_redaction_count = 0;
        }
    }
}

impl Context {
    /// Notes that `source` offers commit `number` of `realm`, if the mirror has no room for it.
    pub fn record_refused_claim(&self, realm: RealmId, source: Link, number: u64) {
        let mirror = &self.ledgers.mirror;
        let head = mirror.get_head(&realm);
        let Some(head) = head.filter(|it| it.number < number && self.lacks_space(it)) else {
            return;
        };
        let claimant = self.get_link_organization(source);
        let known_number = if self.is_authoritative_source(&realm, source)
            || self.find_scanned_station(&realm) == Some(claimant)
        {
            number
        } else if mirror.has_current_organization(&realm, &claimant)
            && mirror.is_closed(&realm) != Some(true)
        {
            // A false claim gains nothing, since a member can also cause a commit.
            head.number + 1
        } else {
            // The claimant may have joined in a missed commit, which only its page can prove.
            head.number
        };
        let is_initial = self.initial_heads.is_initial_listing(source);
        self.update_paused_realm(head, |paused| {
            paused.claimed_number = paused.claimed_number.max(known_number);
            paused.record_claim(source, number);
            // A node with room would not answer before it had those commits either.
            if is_initial && known_number > head.number {
                paused.effective_at = Instant::now();
            }
        });
    }

    /// Notes that the state of `realm` has no memory for the commit after its head.
    pub fn record_memory_refusal(&self, realm: RealmId) {
        self.record_own_refusal(realm, Refusal::Memory);
    }

    /// Notes that the wait for room for `byte_count` bytes of the missing commits of `realm` has timed out.
    pub fn record_page_refusal(&self, realm: RealmId, byte_count: u64) {
        self.record_own_refusal(realm, Refusal::Page { byte_count });
    }

    fn record_own_refusal(&self, realm: RealmId, refusal: Refusal) {
        if let Some(head) = self.ledgers.mirror.get_head(&realm) {
            self.update_paused_realm(head, |it| it.refusal = it.refusal.max(Some(refusal)));
            for (source, number) in self.catch_up.list_claims(&realm) {
                self.record_refused_claim(realm, source, number);
            }
        }
    }

    /// Notes that the gateway has no room for a commit, and so does not copy it.
    pub fn record_gateway_refusal(&self, refused: RefusedHead) {
        let RefusedHead { realm, number, station, is_effective } = refused;
        if let Some(head) = self.ledgers.mirror.get_head(&realm).filter(|it| it.number < number) {
            self.update_paused_realm(head, |paused| {
                paused.claimed_number = paused.claimed_number.max(number);
                paused.record_claim(Link::Organization(station), number);
                paused.refusal = paused.refusal.max(Some(Refusal::Gateway));
                paused.gateway_refused_at = Some(Instant::now());
                if is_effective {
                    paused.effective_at = Instant::now();
                }
            });
        }
    }

    /// Ends a refusal whose cause is gone, since the claimed commit may not exist. The scanned floor stays.
    fn expire_refusal(&self, realm: &RealmId) {
        let realms = &self.erasures.missed_commits.realms;
        let refusal = realms.lock().get(realm).and_then(|it| it.refusal);
        let has_room = match refusal {
            Some(Refusal::Gateway) => true,
            Some(Refusal::Page { byte_count }) => {
                self.try_reserve_history_room(byte_count).is_some()
            }
            Some(Refusal::Memory) | None => false,
        };
        if has_room
            && let Some(paused) = realms.lock().get_mut(realm).filter(|it| it.refusal == refusal)
        {
            let is_recent = |time: Instant| time.elapsed() < GATEWAY_REFUSAL_TIMEOUT;
            paused.refusal =
                paused.gateway_refused_at.is_some_and(is_recent).then_some(Refusal::Gateway);
        }
    }

    /// Runs `update` on the entry for the mirror's `head`. Only the claims outlast a change of that head.
    fn update_paused_realm<T>(
        &self,
        head: RealmHead,
        update: impl FnOnce(&mut PausedRealm) -> T,
    ) -> T {
        let mut realms = self.erasures.missed_commits.realms.lock();
        let paused = realms.entry(head.realm).or_insert_with(|| PausedRealm::new(head));
        if paused.stored_hash != head.commit_hash {
            let previous = std::mem::replace(paused, PausedRealm::new(head));
            paused.claimed_number = previous.claimed_number.max(head.number);
            paused.claims = previous.claims;
        }
        update(paused)
    }

    /// Returns whether the mirror would take no commit after `head` even with room: the realm is denied or
    /// stopped by an incident, or the own station governs it.
    fn is_unused_copy(&self, head: &RealmHead) -> bool {
        (self.is_refused_by_policy(&head.realm) && !self.is_paused_for_quota(head))
            || self.incidents.get_condition(&head.realm).is_some()
            || self.ledgers.governed.is_governed_by(&head.realm, &self.organization)
    }

    fn lacks_space(&self, head: &RealmHead) -> bool {
        self.lacks_disk_space(head) || self.has_refused_commit(head)
    }

    fn lacks_disk_space(&self, head: &RealmHead) -> bool {
        self.is_paused_for_space(&head.realm) || self.is_paused_for_quota(head)
    }

    /// Returns whether the commit after `head` has met a [`Refusal`].
    pub fn has_refused_commit(&self, head: &RealmHead) -> bool {
        let realms = self.erasures.missed_commits.realms.lock();
        let paused = realms.get(&head.realm);
        paused.is_some_and(|it| it.refusal.is_some() && it.stored_hash == head.commit_hash)
    }

    /// Returns the condition of a realm that has missed a commit for lack of disk space or memory.
    pub fn get_space_condition(&self, realm: &RealmId) -> Option<RealmCondition> {
        let realms = &self.erasures.missed_commits.realms;
        let describe = |it: &PausedRealm| (it.claimed_number, it.effective_at, it.refusal);
        let (number, effective_at, refusal) = realms.lock().get(realm).map(describe)?;
        let applied_commit_count = self.get_next_number(realm);
        let cause = if applied_commit_count > number
            || self.is_refused_by_policy(realm)
            || self.ledgers.governed.is_governed_by(realm, &self.organization)
        {
            return None;
        } else if self.is_share_exhausted(realm) && self.keeps_uncopied_commits(realm) {
            "its station has used its share of this node's disk_budget, with commits that stay until it archives them or takes a backup"
        } else if self.is_share_exhausted(realm) {
            "its station has used its share of this node's disk_budget"
        } else if Instant::now() < effective_at {
            return None;
        } else if refusal == Some(Refusal::Memory) {
            "this node's memory has no room for the realm's state"
        } else if refusal == Some(Refusal::Gateway) && !self.is_paused_for_space(realm) {
            "the leader, which receives the commits for this node, has no room for them"
        } else {
            "this node's disk_budget is used up"
        };
        Some(RealmCondition::CatchingUp {
            applied_commit_count,
            target_commit_count: number.saturating_add(1),
            events_per_second: 0.0,
            seconds_left: None,
            is_waiting_for_evidence: false,
            last_error: Some(cause.to_owned()),
        })
    }

    pub fn list_realms_without_space(&self) -> Vec<RealmId> {
        let mut realms = Vec::from_iter(self.erasures.missed_commits.realms.lock().keys().copied());
        realms.retain(|realm| self.get_space_condition(realm).is_some());
        realms
    }

    /// Returns what the missed commits of `realm` have changed for `member`, as far as they are read.
    pub fn get_scanned_view(&self, realm: &RealmId, member: &Identity) -> Option<ScannedView> {
        let stored_hash = self.ledgers.mirror.get_head(realm)?.commit_hash;
        let mut realms = self.erasures.missed_commits.realms.lock();
        let paused = realms.get_mut(realm).filter(|it| it.stored_hash == stored_hash)?;
        paused.discard_retired_scan(self);
        Some(paused.changes.build_view(paused.scanned_head, member))
    }

    /// Returns the last commit that has been read of `realm`, if it follows the mirror's head.
    pub fn find_scanned_head(&self, realm: &RealmId) -> Option<RealmHead> {
        let scanned_head = self.erasures.missed_commits.realms.lock().get(realm)?.scanned_head;
        (self.ledgers.mirror.get_head(realm)?.number < scanned_head.number).then_some(scanned_head)
    }

    /// Returns the station to which the missed commits have transferred `realm`, if they have.
    pub fn find_scanned_station(&self, realm: &RealmId) -> Option<OrganizationId> {
        let station = self.find_scanned_head(realm)?.station;
        (self.get_mirrored_station(realm) != Some(station)).then_some(station)
    }

    /// Forgets the realms that advance again, and starts to read the commits that the others have missed.
    pub fn follow_missed_commits(self: &Arc<Self>) {
        let MissedCommits { realms, scanning_sources } = &self.erasures.missed_commits;
        let paused_realms = Vec::from_iter(realms.lock().keys().copied());
        let mut unscanned_realms = HashMap::<_, Vec<_>>::default();
        for realm in paused_realms {
            self.expire_refusal(&realm);
            match self.ledgers.mirror.get_head(&realm).filter(|head| self.lacks_space(head)) {
                Some(head) => (self.follow_paused_realm(head).into_iter())
                    .for_each(|source| unscanned_realms.entry(source).or_default().push(realm)),
                None => drop(realms.lock().remove(&realm)),
            }
        }
        realms.lock().retain(|_, paused| !paused.claims.is_empty());
        unscanned_realms.retain(|source, _| scanning_sources.lock().insert(*source));
        for (source, realms) in unscanned_realms {
            let context = self.clone();
            self.spawn_task(async move {
                context.scan_source(source, realms).await;
                context.erasures.missed_commits.scanning_sources.lock().remove(&source);
            });
        }
    }

    /// Tells the siblings of the pause at the mirror's `head`, and returns the sources to read from.
    fn follow_paused_realm(&self, head: RealmHead) -> Vec<Link> {
        let (realm, is_unused) = (head.realm, self.is_unused_copy(&head));
        let is_effective =
            self.get_space_condition(&realm).is_some() || self.is_paused_for_quota(&head);
        let has_rescan = self.find_rescan_range(&realm).is_some();
        let (sources, scanned_head, number, refusal) = self.update_paused_realm(head, |paused| {
            paused.discard_retired_scan(self);
            paused.claims.retain(|_, number| *number > head.number);
            let is_due = !is_unused && (is_effective || Instant::now() >= paused.effective_at);
            let sources = if is_due { paused.select_sources(has_rescan) } else { Vec::new() };
            (sources, paused.scanned_head, paused.claimed_number, paused.refusal)
        });
        // The siblings learn of commits only from their gateway. Each keeps its own delay, which
        // therefore outlasts a change of leader. A former gateway's refusal is not repeated, so that it expires.
        let lacks_room = || refusal > Some(Refusal::Gateway) || self.lacks_disk_space(&head);
        if self.is_gateway() && !is_unused && number > head.number && lacks_room() {
            let refused =
                RefusedHead { realm, number, station: scanned_head.station, is_effective };
            let has_scanned = scanned_head.number > head.number;
            self.announce_refused_head(refused, has_scanned.then_some(&scanned_head));
        }
        sources
    }

    /// Reads one page of each of `realms` in turn, for a limited time, so that the next call can include the
    /// realms that have missed a commit meanwhile.
    async fn scan_source(self: &Arc<Self>, source: Link, realms: Vec<RealmId>) {
        let links = match source {
            Link::Sibling(index) => {
                vec![Link::Bulk(NodeId { index, ..self.transport.local_node() })]
            }
            _ => self.list_bulk_links(self.get_link_organization(source)),
        };
        let Some(link) = self.connect_to_first(&links).await else { return };
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        // The first scan of a busy realm never ends, so the second one has turns of its own.
        let mut scans = Vec::from_iter(realms.iter().flat_map(|it| [(*it, false), (*it, true)]));
        while !scans.is_empty() && Instant::now() < deadline {
            for (realm, is_rescan) in std::mem::take(&mut scans) {
                let result = match is_rescan {
                    true => self.rescan_next_page(link, realm).await,
                    false => self.scan_next_page(source, link, realm).await,
                };
                match result {
                    Ok(true) => scans.push((realm, is_rescan)),
                    Ok(false) => {}
                    Err(error) => tracing::debug!(%realm, %error, "cannot read missed commits"),
                }
            }
        }
    }

    /// Returns `false` if `realm` has no unread commit.
    async fn scan_next_page(
        self: &Arc<Self>,
        source: Link,
        link: Link,
        realm: RealmId,
    ) -> Result<bool> {
        let realms = &self.erasures.missed_commits.realms;
        let position =
            realms.lock().get(&realm).map(|it| (it.scanned_head, it.get_last_number(source)));
        let Some((start, last_number)) = position.filter(|(head, last)| head.number < *last) else {
            return self.scan_closed_redactions(source, link, realm).await;
        };
        let (commits, end, certifier) =
            self.fetch_certified_commits(link, start, last_number).await?;
        let changes = realms.lock().get(&realm).map(|it| it.changes.clone()).unwrap_or_default();
        // Loading the records for every page would take the memory from the realms that can advance.
        let may_lack_memory = |it| self.has_refused_commit(&it) && !self.lacks_disk_space(&it);
        let uses_records = !self.ledgers.mirror.get_head(&realm).is_some_and(may_lack_memory);
        let entries = self.prepare_entries(link, realm, commits, changes, uses_records).await?;
        let context = self.clone();
        let carry_out = move || context.carry_out_entries(start, entries, end, certifier);
        run_by_size(true, carry_out).await.ok_or(FederationError::ShuttingDown)??;
        Ok(true)
    }

    /// Reads one page of the redactions that follow a missed close, if `source` is the realm's station.
    /// Returns whether the next page should follow at once.
    async fn scan_closed_redactions(
        self: &Arc<Self>,
        source: Link,
        link: Link,
        realm: RealmId,
    ) -> Result<bool> {
        let realms = &self.erasures.missed_commits.realms;
        let describe =
            |it: &PausedRealm| (it.scanned_head, it.changes.clone(), it.closed_redaction_count);
        let Some((head, mut changes, index)) = realms.lock().get(&realm).map(describe) else {
            return Ok(false);
        };
        if !changes.is_closed() || source != Link::Organization(head.station) {
            return Ok(false);
        }
        let session = self.get_call_session(link, REQUEST_TIMEOUT).await?;
        let mut entries = match self.download_redactions(&session, realm, index).await {
            Err(FederationError::NotFound) => return Ok(false),
            entries => entries?,
        };
        let (context, end_index) = (self.clone(), index + entries.len() as u64);
        entries.retain(|entry| matches!(entry.event.action, Action::MessageRedact(_)));
        let erase = move || context.erase_bodies(&realm, entries, &mut changes);
        run_by_size(true, erase).await.ok_or(FederationError::ShuttingDown)??;
        if let Some(paused) = realms
            .lock()
            .get_mut(&realm)
            .filter(|it| it.scanned_head.commit_hash == head.commit_hash)
        {
            paused.closed_redaction_count = end_index;
        }
        // The station can make the list endless.
        Ok(end_index < head.event_count)
    }

    /// Returns the head and the changes from which the second scan of `realm` continues, and its last
    /// commit, unless it has reached that.
    fn find_rescan_range(&self, realm: &RealmId) -> Option<(RealmHead, Arc<MissedChanges>, u64)> {
        let stored_head = self.ledgers.mirror.get_head(realm)?;
        let realms = self.erasures.missed_commits.realms.lock();
        let paused = realms.get(realm).filter(|it| it.stored_hash == stored_head.commit_hash)?;
        let rescan = paused.rescan.clone().filter(|it| self.is_current_proof(&it.certifier));
        let (start, changes) =
            rescan.map_or((stored_head, Arc::default()), |it| (it.head, it.changes));
        let last_number = paused.rescan_end.min(paused.scanned_head.number);
        (start.number < last_number).then_some((start, changes, last_number))
    }

    /// Reads a page again with its record writes. Returns `false` if no redaction depends on one.
    async fn rescan_next_page(self: &Arc<Self>, link: Link, realm: RealmId) -> Result<bool> {
        let stored_hash = self.ledgers.mirror.get_head(&realm).map(|head| head.commit_hash);
        let Some((start, mut changes, last_number)) = self.find_rescan_range(&realm) else {
            return Ok(false);
        };
        let (commits, head, certifier) =
            self.fetch_certified_commits(link, start, last_number).await?;
        let entries = self.prepare_entries(link, realm, commits, changes.clone(), true).await?;
        let context = self.clone();
        let erase = move || context.erase_bodies(&realm, entries, &mut changes).map(|_| changes);
        let changes = run_by_size(true, erase).await.ok_or(FederationError::ShuttingDown)??;
        let mut realms = self.erasures.missed_commits.realms.lock();
        if let Some(paused) =
            realms.get_mut(&realm).filter(|it| Some(it.stored_hash) == stored_hash)
        {
            paused.rescan = Some(Rescan { head, changes, certifier });
        }
        Ok(true)
    }

    /// Returns the entries of `commits` that must be judged, once their evidence is fetched.
    async fn prepare_entries(
        self: &Arc<Self>,
        link: Link,
        realm: RealmId,
        commits: Vec<Commit>,
        changes: Arc<MissedChanges>,
        uses_records: bool,
    ) -> Result<Vec<Entry>> {
        let context = self.clone();
        let select = move || context.select_missed_entries(&realm, commits, &changes, uses_records);
        let entries = run_by_size(true, select).await.ok_or(FederationError::ShuttingDown)??;
        self.resolve_missed_evidence(link, realm, &entries).await?;
        Ok(entries)
    }

    fn is_current_proof(&self, certifier: &Certifier) -> bool {
        certifier.as_ref().is_none_or(|key| !self.key_epochs.is_retired(key))
    }

    /// Returns commits that follow `start` within its tenure, the head after them, and its certifier.
    /// If a retired key has certified that head, later pages are read until one proves it.
    async fn fetch_certified_commits(
        self: &Arc<Self>,
        link: Link,
        start: RealmHead,
        last_number: u64,
    ) -> Result<(Vec<Commit>, RealmHead, Certifier)> {
        let (realm, realms) = (start.realm, &self.erasures.missed_commits.realms);
        let proof = realms.lock().get(&realm).and_then(|paused| {
            let (hashes, certifier) = paused.proven_pages.as_ref()?;
            let (number, hash) = hashes.range(start.number + 1..).next()?;
            Some((*number, *hash, certifier.clone()))
        });
        let proof = proof.filter(|(.., certifier)| self.is_current_proof(certifier));
        let page_end = proof.as_ref().map_or(last_number, |(number, ..)| *number);
        let (commits, end, mut certificate) = self.fetch_commits(link, start, page_end).await?;
        if let Some((.., certifier)) = proof.filter(|(_, hash, _)| *hash == end.commit_hash) {
            return Ok((commits, end, certifier));
        }
        let (mut head, mut hashes) = (end, BTreeMap::new());
        loop {
            if let Some(certifier) =
                self.find_certifier(link, start.station, &head, &certificate).await?
            {
                if !hashes.is_empty()
                    && let Some(paused) = realms.lock().get_mut(&realm)
                {
                    paused.proven_pages = Some((hashes, certifier.clone()));
                }
                return Ok((commits, end, certifier));
            }
            hashes.insert(head.number, head.commit_hash);
            if head.station != start.station
                || head.number >= last_number
                || hashes.len() > MAX_UNPROVEN_PAGE_COUNT
            {
                return Err(FederationError::RetiredKey);
            }
            (_, head, certificate) = self.fetch_commits(link, head, last_number).await?;
        }
    }

    /// Returns at least one commit that follows `head` within its tenure, the head after them, and its
    /// unverified certificate.
    async fn fetch_commits(
        self: &Arc<Self>,
        link: Link,
        mut head: RealmHead,
        last_number: u64,
    ) -> Result<(Vec<Commit>, RealmHead, CommitCertificate)> {
        let (realm, station) = (head.realm, head.station);
        let page = PageRequest {
            realm,
            first_number: head.number + 1,
            last_number,
            max_bytes: PAGE_BYTES,
        };
        let Response::History(bytes) =
            self.call_peer(link, &Request::History(page), REQUEST_TIMEOUT).await?
        else {
            return Err(build_variant_error());
        };
        let hash_page = move || {
            let page = decode_page(&bytes)
                .map_err(|error| FederationError::InvalidResponse(error.to_string()))?;
            let CertifiedRun { run, mut certificate } = page.certified;
            let mut commits = Vec::new();
            for commit in run.commits {
                if head.station != station {
                    let handoff = commit.handoff.as_ref().and_then(|it| it.get_certificate());
                    certificate = handoff.ok_or_else(build_variant_error)?.clone();
                    break;
                }
                head = advance_head(head, &commit);
                commits.push(commit);
            }
            if commits.is_empty() {
                return Err(FederationError::InvalidResponse("the page has no commit".to_owned()));
            }
            Ok((commits, head, certificate))
        };
        run_by_size(true, hash_page).await.ok_or(FederationError::ShuttingDown)?
    }

    /// Fails unless `certificate` of `station` covers `head`. Returns `None` if its key is retired, unless
    /// `head` is a confirmed transfer.
    async fn find_certifier(
        self: &Arc<Self>,
        link: Link,
        station: OrganizationId,
        head: &RealmHead,
        certificate: &CommitCertificate,
    ) -> Result<Option<Certifier>> {
        self.resolve_certificates(link, head.realm, &[certificate.station_certificate], &[])
            .await?;
        let verifier = Verifier::new(&self.evidence_cache, SignaturePolicy::Verify);
        let key = verifier.verify_certificate(head.commit_hash, certificate);
        let Some(key) = key.ok().filter(|key| key.organization == station) else {
            return Err(FederationError::InvalidResponse(format!(
                "the page has no certificate of station {station} for commit {}",
                head.number
            )));
        };
        let RealmHead { realm, number, commit_hash: hash, .. } = *head;
        let transfer = TransferCommit { realm, number, hash, former_station: station };
        let is_trusted = !self.key_epochs.is_retired(&key)
            || (head.station != station && self.confirm_transfer(&transfer, link).await);
        Ok(is_trusted.then(|| (head.station == station).then_some(key)))
    }

    /// Erases what the valid redactions of `entries` cover, and moves the scanned head from `start` to
    /// `end`. Blocks.
    fn carry_out_entries(
        &self,
        start: RealmHead,
        entries: Vec<Entry>,
        end: RealmHead,
        certifier: Certifier,
    ) -> Result<()> {
        let (realm, realms) = (start.realm, &self.erasures.missed_commits.realms);
        let is_at_start =
            |paused: &PausedRealm| paused.scanned_head.commit_hash == start.commit_hash;
        let Some(mut changes) =
            realms.lock().get(&realm).filter(|it| is_at_start(it)).map(|it| it.changes.clone())
        else {
            return Ok(());
        };
        let has_kept_value = self.erase_bodies(&realm, entries, &mut changes)?;
        if end.station != start.station {
            Arc::make_mut(&mut changes).record_transfer(end.number);
        }
        if let Some(paused) = realms.lock().get_mut(&realm).filter(|it| is_at_start(it)) {
            paused.claimed_number = paused.claimed_number.max(end.number);
            if has_kept_value && paused.refusal.is_some() {
                paused.rescan_end = end.number;
            }
            if end.station != start.station {
                paused.tenure_start = (end, changes.clone());
            }
            paused.certifier = certifier;
            (paused.changes, paused.scanned_head) = (changes, end);
        }
        if let Some(station) = self.station.get() {
            station.record_missed_commit(realm, end.number);
        }
        Ok(())
    }

    /// Adds `entries` to `changes`, and erases what their valid redactions cover. Returns whether one of
    /// those names a value that still counts as current. Blocks.
    fn erase_bodies(
        &self,
        realm: &RealmId,
        entries: Vec<Entry>,
        changes: &mut Arc<MissedChanges>,
    ) -> Result<bool> {
        let redactions = self.judge_missed_entries(realm, entries, changes)?;
        let is_replaced = |circle, key| changes.is_replaced(circle, key);
        Ok(!redactions.is_empty()
            && self.ledgers.mirror.erase_missed_redactions(realm, &redactions, is_replaced)?)
    }
}

/// Returns the head after `commit`, which follows `head`.
fn advance_head(head: RealmHead, commit: &Commit) -> RealmHead {
    let number = head.number + 1;
    let new_station = commit.entries.iter().find_map(|entry| match &entry.event.action {
        Action::RealmTransfer(transfer) => Some(transfer.station),
        _ => None,
    });
    RealmHead {
        realm: head.realm,
        station: new_station.unwrap_or(head.station),
        number,
        commit_hash: commit.compute_header(head.realm, number, head.commit_hash).compute_hash(),
        state_digest: commit.state_digest,
        timestamp: commit.timestamp,
        event_count: head.event_count + commit.entries.len() as u64,
    }
}
