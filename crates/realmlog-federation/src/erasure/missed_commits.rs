//! Follows the realms whose commits the mirror refuses for lack of disk space or memory, without storing them.
//!
//! The node reads the certified commits from the station, erases what their valid redactions cover, and
//! keeps the last head, which its clients need as a basis.
//! It serves no body of such a realm meanwhile.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use realmlog_core::{SignaturePolicy, VerifiedStation, Verifier};
use realmlog_ledger::{RealmHead, TransferCommit};
use realmlog_protocol::{
    Action, CertifiedRun, Commit, CommitCertificate, Entry, Hash, Identity, OrganizationId,
    RealmId, decode, encode,
};
use realmlog_transport::Link;
use tokio::time::Instant;

use super::missed_entries::MissedChanges;
use crate::RealmCondition;
use crate::context::{Context, build_variant_error};
use crate::error::{FederationError, Result};
use crate::wire::{PageRequest, Request, Response, decode_page};
use crate::workers::run_by_size;

/// A mirror that is dropping history refuses commits for a moment, which is an ordinary lag.
const MAX_BUDGET_PAUSE: Duration = Duration::from_secs(10);
const PAGE_BYTES: u32 = 1 << 20;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(8);
/// The commit number and the next station of the last transfer that a scan has passed.
const TRANSFER_METADATA_NAME: &str = "scanned transfer";

#[derive(Default)]
pub(crate) struct MissedCommits {
    realms: Mutex<HashMap<RealmId, PausedRealm>>,
    /// The stations from which a task is reading.
    scanning_stations: Mutex<HashSet<OrganizationId>>,
}

struct PausedRealm {
    /// The hash of the mirror's head. The other fields start anew when it changes.
    stored_hash: Hash,
    paused_at: Instant,
    /// The last commit that the station or a sibling has offered.
    claimed_number: u64,
    /// The last commit whose redactions have been carried out.
    scanned_head: RealmHead,
    changes: Arc<MissedChanges>,
    /// The key that has certified `scanned_head`, unless that is `tenure_start`.
    certifier: Option<Arc<VerifiedStation>>,
    /// The mirror's head or the last scanned transfer, and the changes through it.
    tenure_start: (RealmHead, Arc<MissedChanges>),
    refusal: Option<Refusal>,
    /// The last scanned commit with a redaction whose value a skipped record write may have replaced.
    rescan_end: u64,
    rescan: Option<Rescan>,
}

/// How far the missed commits have been read a second time, with their record writes.
#[derive(Clone)]
struct Rescan {
    head: RealmHead,
    changes: Arc<MissedChanges>,
    certifier: Arc<VerifiedStation>,
}

/// Why the commit after the mirror's head is missing, where only an attempt to get it shows that.
/// Pulls go on, and end the pause if one succeeds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Refusal {
    Gateway,
    Memory,
}

impl PausedRealm {
    fn new(head: RealmHead) -> Self {
        Self {
            stored_hash: head.commit_hash,
            paused_at: Instant::now(),
            claimed_number: head.number,
            scanned_head: head,
            changes: Arc::default(),
            refusal: None,
            certifier: None,
            tenure_start: (head, Arc::default()),
            rescan_end: head.number,
            rescan: None,
        }
    }

    /// Scans the tenure again after a change of its station's key, since a recovery may have lost commits.
    fn discard_retired_scan(&mut self, context: &Context) {
        if self.certifier.take_if(|key| context.key_epochs.is_retired(key)).is_some() {
            (self.scanned_head, self.changes) = self.tenure_start.clone();
        }
    }
}

impl Context {
    /// Notes that commit `number` of `realm` exists, if a lack of space is why it was refused.
    pub fn record_refused_head(&self, realm: RealmId, number: u64) {
        let head = self.ledgers.mirror.get_head(&realm);
        if let Some(head) = head.filter(|head| self.lacks_space(head)) {
            self.record_paused_realm(head, number, None);
        }
    }

    /// Notes that the state of `realm` has no memory for the commit after its head. Only a claim of the
    /// station or a sibling shows that such a commit exists.
    pub fn record_memory_refusal(&self, realm: RealmId) {
        if let Some(head) = self.ledgers.mirror.get_head(&realm) {
            let claims = self.catch_up.list_claims(&realm).into_iter();
            let claims = claims.filter(|(source, _)| self.is_authoritative_source(&realm, *source));
            let number = claims.map(|(_, number)| number).max().unwrap_or(head.number);
            self.record_paused_realm(head, number, Some(Refusal::Memory));
        }
    }

    /// Notes that the gateway has no room for commit `number` of `realm`, and so does not copy it.
    pub fn record_gateway_refusal(&self, realm: RealmId, number: u64) {
        if let Some(head) = self.ledgers.mirror.get_head(&realm).filter(|it| it.number < number) {
            self.record_paused_realm(head, number, Some(Refusal::Gateway));
        }
    }

    fn record_paused_realm(&self, head: RealmHead, number: u64, refusal: Option<Refusal>) {
        let mut realms = self.erasures.missed_commits.realms.lock();
        let paused = realms.entry(head.realm).or_insert_with(|| PausedRealm::new(head));
        if paused.stored_hash != head.commit_hash {
            *paused = PausedRealm::new(head);
        }
        paused.claimed_number = paused.claimed_number.max(number);
        paused.refusal = paused.refusal.max(refusal);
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
        let describe = |it: &PausedRealm| (it.claimed_number, it.paused_at, it.refusal);
        let (number, paused_at, refusal) = realms.lock().get(realm).map(describe)?;
        let applied_commit_count = self.get_next_number(realm);
        let cause = if applied_commit_count > number || self.is_refused_by_policy(realm) {
            return None;
        } else if self.is_share_exhausted(realm) && self.keeps_uncopied_commits(realm) {
            "its station has used its share of this node's disk_budget, with commits that stay until it archives them or takes a backup"
        } else if self.is_share_exhausted(realm) {
            "its station has used its share of this node's disk_budget"
        } else if paused_at.elapsed() < MAX_BUDGET_PAUSE {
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

    /// Returns the newest certified head of a realm that has missed commits, unless those have removed `member`.
    pub fn get_scanned_head(&self, realm: &RealmId, member: &Identity) -> Option<RealmHead> {
        let mut realms = self.erasures.missed_commits.realms.lock();
        let paused = realms.get_mut(realm)?;
        paused.discard_retired_scan(self);
        Some(paused.scanned_head)
            .filter(|_| !paused.changes.is_removed(realm.get_root_circle(), member))
    }

    /// Returns the station to which the missed commits have transferred `realm`, if they have.
    pub fn find_scanned_station(&self, realm: &RealmId) -> Option<OrganizationId> {
        let realms = &self.erasures.missed_commits.realms;
        let scanned_head = realms.lock().get(realm)?.scanned_head;
        let head = self.ledgers.mirror.get_head(realm)?;
        (head.number < scanned_head.number && head.station != scanned_head.station)
            .then_some(scanned_head.station)
    }

    /// Returns the next station of the last scanned transfer, also from before a restart, if that
    /// transfer follows both the mirror's head and commit `number`.
    pub fn find_saved_station(&self, realm: &RealmId, number: u64) -> Option<OrganizationId> {
        let value = self.ledgers.mirror.get_realm_metadata(realm, TRANSFER_METADATA_NAME)?;
        let (transfer_number, station): (u64, _) = decode(&value).ok()?;
        let stored_number = self.ledgers.mirror.get_head(realm)?.number;
        (transfer_number > number.max(stored_number)).then_some(station)
    }

    /// Saves the transfer that ends at `head`, unless a later one is saved. Blocks.
    fn save_scanned_transfer(&self, head: &RealmHead) -> Result<()> {
        if self.find_saved_station(&head.realm, head.number).is_none() {
            let value = encode(&(head.number, head.station)).into();
            let mut batch = self.ledgers.mirror.begin_batch();
            batch.set_realm_metadata(&head.realm, TRANSFER_METADATA_NAME, Some(value))?;
            batch.finish()?;
            self.sync_request.notify_one();
        }
        Ok(())
    }

    /// Forgets the realms that advance again, and starts to read the commits that the others have missed.
    pub fn follow_missed_commits(self: &Arc<Self>) {
        let MissedCommits { realms, scanning_stations } = &self.erasures.missed_commits;
        realms.lock().values_mut().for_each(|paused| paused.discard_retired_scan(self));
        let describe = |it: &PausedRealm| (it.stored_hash, it.scanned_head, it.claimed_number);
        let paused_realms = Vec::from_iter(realms.lock().values().map(describe));
        let mut unscanned_realms = HashMap::<_, Vec<_>>::default();
        for (stored_hash, scanned_head, claimed_number) in paused_realms {
            let realm = scanned_head.realm;
            let head = self.ledgers.mirror.get_head(&realm);
            let Some(head) = head.filter(|it| it.number < claimed_number && self.lacks_space(it))
            else {
                realms.lock().remove(&realm);
                continue;
            };
            if head.commit_hash != stored_hash {
                self.record_refused_head(realm, claimed_number);
            } else if self.get_space_condition(&realm).is_some() || self.is_paused_for_quota(&head)
            {
                if scanned_head.number < claimed_number || self.find_rescan_range(&realm).is_some()
                {
                    unscanned_realms.entry(scanned_head.station).or_default().push(realm);
                    // The former station may be down, or may have deleted its copy.
                    let next_station = self.find_saved_station(&realm, scanned_head.number);
                    if let Some(station) = next_station.filter(|it| *it != scanned_head.station) {
                        unscanned_realms.entry(station).or_default().push(realm);
                    }
                }
                // The siblings learn of commits only from their gateway.
                if self.is_gateway() && scanned_head.number > head.number {
                    self.announce_refused_head(&scanned_head);
                }
            }
        }
        unscanned_realms.retain(|station, _| scanning_stations.lock().insert(*station));
        for (station, realms) in unscanned_realms {
            let context = self.clone();
            self.spawn_task(async move {
                context.scan_station(station, realms).await;
                context.erasures.missed_commits.scanning_stations.lock().remove(&station);
            });
        }
    }

    /// Reads one page of each of `realms` in turn, for a limited time, so that the next call can include the
    /// realms that have missed a commit meanwhile.
    async fn scan_station(self: &Arc<Self>, station: OrganizationId, realms: Vec<RealmId>) {
        let Some(link) = self.connect_to_first(&self.list_bulk_links(station)).await else {
            return;
        };
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        // The first scan of a busy realm never ends, so the second one has turns of its own.
        let mut scans = Vec::from_iter(realms.iter().flat_map(|it| [(*it, false), (*it, true)]));
        while !scans.is_empty() && Instant::now() < deadline {
            for (realm, is_rescan) in std::mem::take(&mut scans) {
                let result = match is_rescan {
                    true => self.rescan_next_page(link, realm).await,
                    false => self.scan_next_page(link, realm).await,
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
    async fn scan_next_page(self: &Arc<Self>, link: Link, realm: RealmId) -> Result<bool> {
        let realms = &self.erasures.missed_commits.realms;
        let position = realms.lock().get(&realm).map(|it| (it.scanned_head, it.claimed_number));
        let Some((start, last_number)) = position.filter(|(head, last)| head.number < *last) else {
            return Ok(false);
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

    /// Returns the head and the changes from which the second scan of `realm` continues, and its last
    /// commit, unless it has reached that.
    fn find_rescan_range(&self, realm: &RealmId) -> Option<(RealmHead, Arc<MissedChanges>, u64)> {
        let stored_head = self.ledgers.mirror.get_head(realm)?;
        let realms = self.erasures.missed_commits.realms.lock();
        let paused = realms.get(realm).filter(|it| it.stored_hash == stored_head.commit_hash)?;
        let rescan = paused.rescan.clone().filter(|it| !self.key_epochs.is_retired(&it.certifier));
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

    /// Returns commits that follow `head` within its tenure, the head after them, and its certifier.
    async fn fetch_certified_commits(
        self: &Arc<Self>,
        link: Link,
        mut head: RealmHead,
        last_number: u64,
    ) -> Result<(Vec<Commit>, RealmHead, Arc<VerifiedStation>)> {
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
            Ok::<_, FederationError>((commits, head, certificate))
        };
        let (commits, head, certificate) =
            run_by_size(true, hash_page).await.ok_or(FederationError::ShuttingDown)??;
        let certifier = self.find_certifier(link, station, &head, &certificate).await?;
        let Some(certifier) = certifier.filter(|_| !commits.is_empty()) else {
            return Err(FederationError::InvalidResponse(format!(
                "the page has no certificate of station {station} for commit {}",
                head.number
            )));
        };
        Ok((commits, head, certifier))
    }

    /// Returns the key of `station` whose `certificate` covers `head`, if that key is current or `head` is
    /// a confirmed transfer.
    async fn find_certifier(
        self: &Arc<Self>,
        link: Link,
        station: OrganizationId,
        head: &RealmHead,
        certificate: &CommitCertificate,
    ) -> Result<Option<Arc<VerifiedStation>>> {
        self.resolve_certificates(link, head.realm, &[certificate.station_certificate], &[])
            .await?;
        let verifier = Verifier::new(&self.evidence_cache, SignaturePolicy::Verify);
        let key = verifier.verify_certificate(head.commit_hash, certificate);
        let Some(key) = key.ok().filter(|key| key.organization == station) else { return Ok(None) };
        let RealmHead { realm, number, commit_hash: hash, .. } = *head;
        let transfer = TransferCommit { realm, number, hash, former_station: station };
        let is_trusted = !self.key_epochs.is_retired(&key)
            || (head.station != station && self.confirm_transfer(&transfer, link).await);
        Ok(is_trusted.then_some(key))
    }

    /// Erases what the valid redactions of `entries` cover, and moves the scanned head from `start` to
    /// `end`. Blocks.
    fn carry_out_entries(
        &self,
        start: RealmHead,
        entries: Vec<Entry>,
        end: RealmHead,
        certifier: Arc<VerifiedStation>,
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
        // A full disk must not stop the scan.
        if end.station != start.station
            && let Err(error) = self.save_scanned_transfer(&end)
        {
            tracing::debug!(%realm, %error, "cannot save a scanned transfer");
        }
        if let Some(paused) = realms.lock().get_mut(&realm).filter(|it| is_at_start(it)) {
            if has_kept_value && paused.refusal.is_some() {
                paused.rescan_end = end.number;
            }
            if end.station != start.station {
                paused.tenure_start = (end, changes.clone());
            }
            paused.certifier = (end.station == start.station).then_some(certifier);
            (paused.changes, paused.scanned_head) = (changes, end);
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
