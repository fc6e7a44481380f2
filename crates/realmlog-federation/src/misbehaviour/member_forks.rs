//! A recovered station compares its log with a member's, which may hold lost commits at positions
//! that the station has used again. That member may be unknown to the recovered log, so nothing else
//! would show it the conflicting commits.

use std::sync::Arc;

use realmlog_core::{RealmState, VerifiedRun};
use realmlog_protocol::{CommitHeader, RealmId};
use realmlog_transport::Link;

use super::incidents::{Incident, Verdict};
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::intake::Origin;
use crate::wire::{CertifiedHeaders, MAX_PAGE_BYTES, Message, MisbehaviourProof, PageRequest};
use crate::workers::run_remote_read;

impl Context {
    /// Returns whether the log at `origin`, which ends at `last_number`, conflicts with this station's.
    /// If so, stores the proof and sends it there. A station that does not sign finds no conflict.
    pub async fn detect_member_fork(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        last_number: u64,
    ) -> Result<bool> {
        let head = self.ledgers.governed.get_head(&realm);
        if self.certify_commits(&[]).is_none() {
            return Ok(false);
        }
        let mut conflict = self.find_replaced_commit(realm, origin, last_number).await?;
        if let (None, Some(head)) = (&conflict, head) {
            // Hashes chain, so the highest common position decides.
            conflict = self.find_own_conflict(realm, origin, head.number.min(last_number)).await?;
        }
        let Some((header, run)) = conflict else { return Ok(false) };
        if self.key_epochs.is_conflicting(&run.certifier) {
            return Ok(false);
        }
        let number = header.number;
        let certificate = self.certify_commits(&[header.compute_hash()]);
        let certificate = certificate.and_then(|mut certificates| certificates.pop());
        let certificate = certificate.ok_or(FederationError::Unavailable)?;
        let certificate_id = certificate.station_certificate;
        let certifier = self.load_station(&certificate_id).ok_or(FederationError::Unavailable)?;
        let headers = run.commits.iter().map(|commit| *commit.get_header()).collect();
        let proof = Arc::new(MisbehaviourProof::Fork([
            CertifiedHeaders { headers, certificate: run.certificate },
            CertifiedHeaders { headers: vec![header], certificate },
        ]));

        let member = self.get_link_organization(origin.link);
        let next_station = self.ledgers.get_head(&realm).map(|head| head.station);
        for receiver in next_station
            .filter(|id| ![self.organization, member].contains(id))
            .into_iter()
            .chain([member])
        {
            self.push_evidence(receiver, &[certificate_id]);
            self.send_message(Link::Organization(receiver), &Message::Proof(proof.clone()));
        }
        let incident = Incident {
            verdict: Verdict::MemberDiverged,
            commit_number: number,
            reason: format!("organization {member} holds another commit {number} of this station"),
            station: self.organization,
            key_epoch: certifier.key_epoch,
            proof: Some(proof),
        };
        let mut batch = self.ledgers.mirror.begin_batch();
        self.record_incident(&mut batch, realm, incident)?;
        batch.finish()?;
        Ok(true)
    }

    /// Once the station signs, proves the forks that it has found before. A peer that is unreachable
    /// then is compared again when it connects.
    pub fn prove_member_forks(self: &Arc<Self>) {
        let forks = &self.incidents.unproven_forks;
        if forks.lock().is_empty() || self.certify_commits(&[]).is_none() {
            return;
        }
        let forks = std::mem::take(&mut *forks.lock());
        for ((realm, link), (origin, number)) in forks {
            let context = self.clone();
            self.spawn_peer_task(link, size_of::<Origin>(), async move {
                match context.detect_member_fork(realm, origin, number).await? {
                    true => context.detect_lost_transfer(realm, origin, number).await,
                    false => Ok(()),
                }
            });
        }
    }

    /// Returns the header of a succession of this station, and a run at `origin` that begins with the
    /// commit that it has replaced. This needs no copy of the realm.
    async fn find_replaced_commit(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        last_number: u64,
    ) -> Result<Option<(CommitHeader, VerifiedRun)>> {
        let Some(station) = self.station.get() else { return Ok(None) };
        let headers = station.list_succession_headers(realm)?.into_iter();
        for header in headers.filter(|header| header.number <= last_number) {
            if let Some(run) = self.fetch_other_commit(origin, &header).await?
                && run.certifier.organization == self.organization
            {
                return Ok(Some((header, run)));
            }
        }
        Ok(None)
    }

    /// Returns a governed header up to `last_number`, and a run at `origin` that begins with another
    /// commit at that number. This organization has certified both.
    async fn find_own_conflict(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        last_number: u64,
    ) -> Result<Option<(CommitHeader, VerifiedRun)>> {
        // After a lost transfer another station has certified `last_number` at `origin`. The first
        // differing commit has the same station in both logs, so a binary search approaches it.
        let (mut numbers, mut number) = (0..last_number + 1, last_number);
        while !numbers.is_empty() {
            match self.fetch_conflict(realm, origin, number).await? {
                Some((header, run)) if run.certifier.organization == self.organization => {
                    let find_station = |state: &RealmState| state.find_station_at(number);
                    let station = self.ledgers.governed.read_membership(&realm, find_station);
                    if station.flatten() == Some(self.organization) {
                        return Ok(Some((header, run)));
                    }
                    numbers.end = number;
                }
                Some(_) => numbers.end = number,
                None => numbers.start = number + 1,
            }
            number = numbers.start.midpoint(numbers.end);
        }
        Ok(None)
    }

    /// Returns the governed header `number` and the run from that number at `origin`, if they differ.
    async fn fetch_conflict(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        number: u64,
    ) -> Result<Option<(CommitHeader, VerifiedRun)>> {
        let Some(header) = self.read_governed_header(realm, number).await? else { return Ok(None) };
        Ok(self.fetch_other_commit(origin, &header).await?.map(|run| (header, run)))
    }

    /// Returns the run at `origin` that begins at the position of `header`, if with another commit.
    async fn fetch_other_commit(
        self: &Arc<Self>,
        origin: Origin,
        header: &CommitHeader,
    ) -> Result<Option<VerifiedRun>> {
        let request = PageRequest::for_commit(header.realm, header.number, MAX_PAGE_BYTES);
        let mut run = match self.clone().fetch_page(origin, request).await {
            Err(FederationError::Dropped | FederationError::NotFound) => return Ok(None),
            page => page?.run,
        };
        // A page ends at a stored certificate, which can be a later station's.
        while run.split_off_last_tenure().is_some() {}
        Ok(Some(run).filter(|run| run.commits[0].get_header() != header))
    }

    pub(super) async fn read_governed_header(
        &self,
        realm: RealmId,
        number: u64,
    ) -> Result<Option<CommitHeader>> {
        let governed = self.ledgers.governed.clone();
        let header = run_remote_read(move || governed.read_commit_header(&realm, number)).await;
        Ok(header.ok_or(FederationError::ShuttingDown)??)
    }
}
