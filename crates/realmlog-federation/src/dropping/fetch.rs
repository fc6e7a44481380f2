//! Fetches a block of dropped commits, which must hash to what the mirror has kept.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use futures::FutureExt;
use realmlog_core::{CommitSummary, SignaturePolicy, Verifier};
use realmlog_ledger::{BodyStatus, DroppedBlock, RemoteCommit};
use realmlog_protocol::{
    Action, CertifiedRun, CircleId, CommitCertificate, Entry, Hash, RealmId, reject,
};
use realmlog_store::disk::WriteClass;
use realmlog_transport::Link;
use tokio::time::{Instant, sleep, timeout};

use super::estimate_evidence_bytes;
use crate::bodies::is_entitled_to_circle;
use crate::context::{Context, build_variant_error};
use crate::error::{FederationError, Result};
use crate::head_probe::Probe;
use crate::hedging::run_hedged;
use crate::wire::{
    CommitReference, EvidenceRequest, PageRequest, Request, Response, RunWithBodies, decode_page,
};

pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(8);
const REDACTION_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_MEMBER_SOURCES: usize = 4;

impl Context {
    /// Returns the block that has commit `number`. Each body to which the organization is entitled
    /// is present, redacted or gone.
    pub(super) async fn fetch_dropped_block(
        self: &Arc<Self>,
        realm: RealmId,
        number: u64,
    ) -> Result<Vec<RemoteCommit>> {
        let block = self.ledgers.mirror.locate_dropped_block(&realm, number)?;
        let commit_count = self.get_next_number(&realm);
        let circles = self.list_entitled_circles(&realm);
        let (station_links, other_links) = self.list_block_sources(&realm);
        let mut commits = self.fetch_first_copy(realm, &block).await?;
        self.apply_own_erasures(&realm, &mut commits, &circles)?;
        for link in station_links.iter().chain(&other_links) {
            if list_open_bodies(&mut commits, &circles).next().is_none() {
                break;
            }
            let is_authority = station_links.contains(link);
            let (first_copy, block, circles) = (&commits, &block, &circles);
            let fetch_backup = |link| async move {
                let copy = self.fetch_second_copy(link, realm, block, false).await.ok()?;
                let mut merged = first_copy.clone();
                merge_bodies(&mut merged, copy);
                let is_complete = list_open_bodies(&mut merged, circles).next().is_none();
                is_complete.then_some(merged)
            };
            let fetch = self.fetch_second_copy(*link, realm, block, is_authority);
            let backups = self.list_backup_links(*link, &other_links);
            if let Ok(copy) = run_hedged(fetch, backups, fetch_backup).await {
                merge_bodies(&mut commits, copy);
                if is_authority && list_open_bodies(&mut commits, circles).next().is_some() {
                    self.confirm_denials(*link, realm, commit_count).await?;
                    self.apply_own_erasures(&realm, &mut commits, circles)?;
                    list_open_bodies(&mut commits, circles)
                        .for_each(|(_, body)| *body = BodyStatus::Gone);
                }
            }
        }
        let build_error = |cause: &str| {
            Err(FederationError::BodiesUnavailable {
                realm,
                cause: cause.to_owned(),
                is_awaited: false,
            })
        };
        if list_open_bodies(&mut commits, &circles).next().is_some() {
            return build_error("no reachable node has them");
        } else if circles != self.list_entitled_circles(&realm) {
            return build_error("the organization's circles have changed meanwhile");
        }
        self.counters.dropped_blocks_fetched.add(1);
        Ok(commits)
    }

    /// Waits until the mirror has every redaction that the station's node at `link` has by now, so
    /// that a redacted body does not count as gone. A stopped realm gets no more of them.
    pub async fn wait_for_redactions(self: &Arc<Self>, link: Link, realm: RealmId) -> Result<()> {
        let mirror = &self.ledgers.mirror;
        if self.get_stop_condition(&realm).is_some() {
            return Ok(());
        }
        let probe = Probe { transport: &self.transport, link, realm };
        let last_number = probe.find_last_number(self.get_next_number(&realm).saturating_sub(1));
        let last_number = last_number.await.ok_or(FederationError::Unavailable)?;
        let deadline = Instant::now() + REDACTION_TIMEOUT;
        while self.get_next_number(&realm) <= last_number {
            if Instant::now() > deadline {
                return Err(FederationError::Unavailable);
            }
            sleep(POLL_INTERVAL).await;
        }
        let session = self.get_call_session(link, REQUEST_TIMEOUT).await?;
        let fetch_closed_redactions = async {
            let mut index = mirror.get_closed_redactions(&realm).count;
            loop {
                match self.fetch_redaction_page(&session, realm, index).await {
                    Ok(count) => index += count,
                    Err(error) => return error,
                }
            }
        };
        match timeout(REDACTION_TIMEOUT, fetch_closed_redactions).await {
            Ok(error @ FederationError::RealmStopped(_)) => Err(error),
            // A station of version 0.1 has none, and does not answer.
            _ => Ok(()),
        }
    }

    /// Like [`Self::fetch_dropped_block`], but needs and keeps no body.
    pub(super) async fn fetch_commits_without_bodies(
        self: &Arc<Self>,
        realm: RealmId,
        number: u64,
    ) -> Result<Vec<RemoteCommit>> {
        let block = self.ledgers.mirror.locate_dropped_block(&realm, number)?;
        let mut commits = self.fetch_first_copy(realm, &block).await?;
        let entries = commits.iter_mut().flat_map(|commit| &mut commit.entries);
        entries.for_each(|(_, body)| *body = BodyStatus::Unavailable);
        self.counters.dropped_blocks_fetched.add(1);
        Ok(commits)
    }

    async fn fetch_first_copy(
        self: &Arc<Self>,
        realm: RealmId,
        block: &DroppedBlock,
    ) -> Result<Vec<RemoteCommit>> {
        let (station_links, other_links) = self.list_block_sources(&realm);
        let mut sources = [&station_links[..], &other_links].concat();
        sources.sort_by_key(|link| self.transport.get_session(*link).is_none());
        let fetch_copy = |link| async move {
            self.fetch_verified_commits(link, realm, block).await.map(|commits| (link, commits))
        };
        let mut last_error = FederationError::NotFound;
        for link in &sources {
            let backups = self.list_backup_links(*link, &sources);
            let fetch_backup = |link| fetch_copy(link).map(Result::ok);
            match run_hedged(fetch_copy(*link), backups, fetch_backup).await {
                Ok((link, commits)) => {
                    let sources = [&[link], &station_links[..], &other_links].concat();
                    self.restore_evidence(realm, &commits, &sources).await?;
                    return Ok(commits);
                }
                Err(error) => last_error = error,
            }
        }
        Err(last_error)
    }

    /// Returns `sources` without `link`. Those that may share its slow uplink come last.
    fn list_backup_links(&self, link: Link, sources: &[Link]) -> Vec<Link> {
        let organization = self.get_link_organization(link);
        let mut backups = Vec::from_iter(sources.iter().copied().filter(|other| *other != link));
        backups.sort_by_key(|other| self.get_link_organization(*other) == organization);
        backups
    }

    /// Fetches the bundles of `commits` that the mirror has released with them.
    async fn restore_evidence(
        self: &Arc<Self>,
        realm: RealmId,
        commits: &[RemoteCommit],
        sources: &[Link],
    ) -> Result<()> {
        let (evidence_epoch, mut ids) =
            (self.ledgers.mirror.get_evidence_epoch(), HashSet::default());
        let mut requests = Vec::new();
        for RemoteCommit { number, entries, .. } in commits {
            let named_by = Some(CommitReference { realm, number: *number });
            let named_ids = entries.iter().map(|(entry, _)| entry.event.evidence_id);
            let missing_ids =
                named_ids.filter(|id| ids.insert(*id) && !self.is_in_mirror(id, evidence_epoch));
            requests.extend(missing_ids.map(|id| EvidenceRequest::new(id, named_by)));
        }
        let (budget, byte_count) =
            (self.ledgers.mirror.get_disk_budget(), estimate_evidence_bytes(requests.len()));
        if requests.is_empty()
            || (!budget.has_room(WriteClass::Bulk, byte_count)
                && self.resolve_bundles_in_memory(&requests, sources).await?)
        {
            return Ok(());
        }
        let _room = self.reserve_read_room(realm, requests.len()).await.map_err(|_| {
            reject!(StorageUnavailable, "storage.disk_budget has no room for its bundles")
        })?;
        self.resolve_evidence(requests, &[], sources, self.get_mirrored_station(&realm)).await?;
        Ok(())
    }

    fn list_entitled_circles(&self, realm: &RealmId) -> HashSet<CircleId> {
        let circles = self.ledgers.mirror.read_membership(realm, |state| {
            let circles = state.list_circles().map(|(id, _)| *id);
            circles.filter(|id| is_entitled_to_circle(state, &self.organization, id)).collect()
        });
        circles.unwrap_or_default()
    }

    /// Returns the nodes of the stations of the mirror's head and of the next commit, and then those
    /// of the siblings, some members and the station that a replay has yet to reach.
    pub fn list_block_sources(&self, realm: &RealmId) -> (Vec<Link>, Vec<Link>) {
        let stations = self.ledgers.mirror.read_membership(realm, |state| {
            let number = state.get_head()?.header.number;
            Some([state.find_station_at(number)?, state.find_station_at(number + 1)?])
        });
        let mut stations = Vec::from_iter(stations.flatten().into_iter().flatten());
        stations.dedup();
        let mut members = self.ledgers.mirror.list_current_organizations(realm);
        members.retain(|id| *id != self.organization && !stations.contains(id));
        let start = usize::from(self.organization.as_bytes()[0]) % members.len().max(1);
        members.rotate_left(start);
        members.truncate(MAX_MEMBER_SOURCES);
        let head = self.ledgers.mirror.get_head(realm);
        let later_station = head.and_then(|head| self.find_later_station(&head));
        members.extend(later_station.filter(|id| !members.contains(id)));
        let list_nodes =
            |ids: Vec<_>| Vec::from_iter(ids.into_iter().flat_map(|id| self.list_bulk_links(id)));
        (list_nodes(stations), [self.list_sibling_links(), list_nodes(members)].concat())
    }

    /// Marks the bodies that the mirror knows to be redacted, and those beyond its own retention.
    fn apply_own_erasures(
        &self,
        realm: &RealmId,
        commits: &mut [RemoteCommit],
        circles: &HashSet<CircleId>,
    ) -> Result<()> {
        let mirror = &self.ledgers.mirror;
        let cutoff = mirror.get_expiry_cutoff();
        for commit in &mut *commits {
            if commit.summary.timestamp < cutoff {
                let messages = commit.entries.iter_mut().filter(|(entry, _)| {
                    matches!(entry.event.action, Action::MessagePost | Action::MessageEdit(_))
                });
                messages.for_each(|(_, body)| *body = BodyStatus::Gone);
            }
        }
        for (entry, body) in list_open_bodies(commits, circles) {
            if mirror.is_redacted(realm, &entry.event)? {
                *body = BodyStatus::Redacted;
            }
        }
        Ok(())
    }

    /// A station's node lacks only bodies that are gone, if it has first answered an authority probe
    /// on the same session.
    async fn fetch_second_copy(
        self: &Arc<Self>,
        link: Link,
        realm: RealmId,
        block: &DroppedBlock,
        needs_authority: bool,
    ) -> Result<Vec<RemoteCommit>> {
        let session = self.get_call_session(link, REQUEST_TIMEOUT).await?;
        if needs_authority {
            let head_number = self.get_next_number(&realm).saturating_sub(1);
            let probe = Request::History(PageRequest::for_authority_probe(realm, head_number));
            self.call_peer(link, &probe, REQUEST_TIMEOUT).await?;
        }
        let commits = self.fetch_verified_commits(link, realm, block).await?;
        // A realm that is behind may have removed this organization from a circle by now.
        if session.is_closed() || (needs_authority && self.has_authoritative_claim(&realm)) {
            return Err(FederationError::Unavailable);
        }
        Ok(commits)
    }

    async fn fetch_verified_commits(
        self: &Arc<Self>,
        link: Link,
        realm: RealmId,
        block: &DroppedBlock,
    ) -> Result<Vec<RemoteCommit>> {
        let (mut commits, mut previous_hash) = (Vec::<RemoteCommit>::new(), block.previous_hash);
        let (mut number, mut event_count) = (block.numbers.start, block.ordinals.start);
        while number < block.numbers.end {
            let request = Request::History(PageRequest::for_dropped_commits(
                realm,
                number..block.numbers.end,
            ));
            let Response::History(bytes) = self.call_peer(link, &request, REQUEST_TIMEOUT).await?
            else {
                return Err(build_variant_error());
            };
            let page = decode_page(&bytes)
                .map_err(|error| FederationError::InvalidResponse(error.to_string()))?;
            let RunWithBodies { certified: CertifiedRun { run, certificate }, bodies } = page;
            let (page_end, mut bodies) = (number + run.commits.len() as u64, bodies.into_iter());
            let is_empty = run.commits.is_empty();
            for commit in run.commits.into_iter().take((block.numbers.end - number) as usize) {
                let hash = commit.compute_header(realm, number, previous_hash).compute_hash();
                event_count += commit.entries.len() as u64;
                let attach_body = |entry: Entry| {
                    let body = bodies
                        .next()
                        .flatten()
                        .filter(|body| entry.event.check_body(Some(body)).is_ok());
                    (entry, body.map_or(BodyStatus::Unavailable, BodyStatus::Present))
                };
                commits.push(RemoteCommit {
                    number,
                    summary: CommitSummary {
                        state_digest: commit.state_digest,
                        timestamp: commit.timestamp,
                        event_count,
                    },
                    previous_hash,
                    handoff: commit.handoff,
                    certificate: None,
                    entries: commit.entries.into_iter().map(attach_body).collect(),
                });
                (number, previous_hash) = (number + 1, hash);
            }
            // Until the last hash matches, only this bounds the memory that a source can fill.
            if is_empty || event_count > block.ordinals.end {
                break;
            }
            if let Some(last) = commits.last_mut().filter(|_| number == page_end)
                && self
                    .check_certificate(link, realm, last.number, previous_hash, &certificate)
                    .await?
            {
                last.certificate = Some(Box::new(certificate));
            }
        }
        if (number, previous_hash) != (block.numbers.end, block.last_hash) {
            let numbers = &block.numbers;
            return Err(FederationError::InvalidResponse(format!(
                "commits {numbers:?} are not those that this node applied"
            )));
        }
        Ok(commits)
    }

    /// Exports, pages for peers and transfers pass the certificate on. Returns `false` for a
    /// conflicting key, whose certificate an honest source can hold as a handoff.
    async fn check_certificate(
        self: &Arc<Self>,
        link: Link,
        realm: RealmId,
        number: u64,
        commit_hash: Hash,
        certificate: &CommitCertificate,
    ) -> Result<bool> {
        self.resolve_certificates(link, realm, &[certificate.station_certificate], &[]).await?;
        let verifier = Verifier::new(&self.evidence_cache, SignaturePolicy::Verify);
        let certifier = verifier.verify_certificate(commit_hash, certificate).ok();
        let station = self.ledgers.mirror.find_station_at(&realm, number);
        match certifier.filter(|key| Some(key.organization) == station) {
            Some(key) => Ok(!self.key_epochs.is_conflicting(&key)),
            None => Err(FederationError::InvalidResponse(format!(
                "commit {number} has an invalid certificate"
            ))),
        }
    }
}

/// Yields the entries of `circles` that have a body of which nothing is known yet.
fn list_open_bodies<'a>(
    commits: &'a mut [RemoteCommit],
    circles: &'a HashSet<CircleId>,
) -> impl Iterator<Item = &'a mut (Entry, BodyStatus)> {
    commits.iter_mut().flat_map(|commit| &mut commit.entries).filter(|(entry, body)| {
        *body == BodyStatus::Unavailable
            && entry.event.body.is_some()
            && circles.contains(&entry.event.find_body_circle())
    })
}

fn merge_bodies(commits: &mut [RemoteCommit], copy: Vec<RemoteCommit>) {
    let bodies = commits.iter_mut().flat_map(|commit| &mut commit.entries).map(|(_, body)| body);
    for (body, (_, other)) in bodies.zip(copy.into_iter().flat_map(|commit| commit.entries)) {
        if *body == BodyStatus::Unavailable {
            *body = other;
        }
    }
}
