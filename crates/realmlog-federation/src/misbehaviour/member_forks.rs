//! A recovered station compares its log with a member's, which may hold lost commits at positions
//! that the station has used again. That member may be unknown to the recovered log, so nothing else
//! would show it the conflicting commits.

use std::sync::Arc;

use realmlog_core::VerifiedRun;
use realmlog_protocol::{CommitHeader, RealmId};
use realmlog_transport::Link;

use super::incidents::{Incident, Verdict};
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::intake::Origin;
use crate::wire::{CertifiedHeaders, MAX_PAGE_BYTES, Message, MisbehaviourProof, PageRequest};
use crate::workers::run_remote_read;

impl Context {
    /// Returns whether the log at `origin`, which ends at `last_number`, conflicts with the governed
    /// one. If so, stores the proof and sends it there, as soon as the station signs.
    pub async fn detect_member_fork(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        last_number: u64,
    ) -> Result<bool> {
        let governed = &self.ledgers.governed;
        let Some(head) = governed.get_head(&realm) else { return Ok(false) };
        let is_own_commit = |number| {
            governed.read_membership(&realm, |state| state.find_station_at(number))
                == Some(Some(self.organization))
        };
        // Hashes chain, so the highest common position decides.
        let number = head.number.min(last_number);
        if self.certify_commits(&[]).is_none() {
            return self.detect_unproven_fork(realm, origin, number).await;
        }
        if !is_own_commit(number) {
            return Ok(false);
        }
        let Some((header, run)) = self.find_own_conflict(realm, origin, number).await? else {
            return Ok(false);
        };
        let number = header.number;
        if !is_own_commit(number) || self.key_epochs.is_conflicting(&run.certifier) {
            return Ok(false);
        }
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
        self.push_evidence(member, &[certificate_id], crate::evidence::Urgency::Immediate);
        self.send_message(Link::Organization(member), &Message::Proof(proof.clone()));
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

    /// Like [`Self::detect_member_fork`] at the common commit `number`, for a station that cannot sign a
    /// proof yet. Its restored log can conflict with a member's only after an earlier recovery.
    async fn detect_unproven_fork(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        number: u64,
    ) -> Result<bool> {
        let station = self.station.get();
        if !station.is_some_and(|station| station.may_have_reused_position(&realm, number)) {
            return Ok(false);
        }
        match self.fetch_conflict(realm, origin, number).await {
            Ok(Some(_)) => {
                self.incidents.unproven_forks.lock().insert((realm, origin.link), (origin, number));
                Ok(true)
            }
            Err(error @ FederationError::Transport(_)) => Err(error),
            // A member that is recovering too, or has dropped that commit, may be waiting for this station.
            _ => Ok(false),
        }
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
                context.detect_member_fork(realm, origin, number).await.map(drop)
            });
        }
    }

    /// Returns a governed header up to `last_number`, and a run at `origin` that begins with another
    /// commit at that number and that this organization has certified.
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
                    return Ok(Some((header, run)));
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
        let request = PageRequest::for_commit(realm, number, MAX_PAGE_BYTES);
        let run = match self.clone().fetch_page(origin, request).await {
            Err(FederationError::Dropped | FederationError::NotFound) => return Ok(None),
            page => page?.run,
        };
        let governed = self.ledgers.governed.clone();
        let header = run_remote_read(move || governed.read_commit_header(&realm, number)).await;
        let header = header.ok_or(FederationError::ShuttingDown)??;
        let header = header.filter(|header| run.commits[0].get_hash() != header.compute_hash());
        Ok(header.map(|header| (header, run)))
    }
}
