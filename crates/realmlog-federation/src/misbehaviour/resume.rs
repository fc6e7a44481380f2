//! A root-signed `Resume` lifts a quarantine, but never undoes an applied commit.

use std::sync::Arc;

use realmlog_core::{CheckError, SignaturePolicy, VerifiedStation, Verifier};
use realmlog_protocol::{RealmId, Resume, Signed, reject};
use realmlog_transport::Link;

use super::incidents::{Incident, Resumption, Verdict};
use crate::context::Context;
use crate::error::{FederationError, Result};

impl Context {
    /// Verifies `resume`, applies it to this node, and passes it on.
    pub fn apply_resume(self: &Arc<Self>, resume: Signed<Resume>) -> Result<()> {
        let (realm, certificate_id) = (resume.realm, resume.station_certificate);
        self.load_local_evidence(&certificate_id)?;
        let verifier = Verifier::new(&self.evidence_cache, SignaturePolicy::Verify);
        let station = verifier.verify_resume(&resume).map_err(|error| match error {
            CheckError::Invalid(rejection) => rejection.into(),
            CheckError::Pending(_) => FederationError::EvidenceUnavailable(certificate_id),
        })?;
        let (organization, key_epoch) = (station.organization, station.key_epoch);
        let ledger = self
            .ledgers
            .select_ledger(&realm)
            .ok_or_else(|| reject!(UnknownRealm, "this node does not hold realm {realm}"))?;
        let is_station = ledger.read_state(&realm, |state| {
            let head_number = state.get_head().map_or(0, |head| head.header.number);
            [head_number, head_number + 1]
                .map(|number| state.find_station_at(number))
                .contains(&Some(organization))
        });
        if is_station != Some(true) {
            return Err(reject!(
                WrongStation,
                "organization {organization} is not the station of realm {realm}"
            )
            .into());
        }
        self.observe_key_epoch(organization, key_epoch);

        let next_number = resume.commit_number.saturating_add(1);
        let has_undone_commit = (self.get_next_number(&realm) > next_number
            && self.is_head_older_than(&realm, &station)?)
            || self
                .read_commit_hash(&realm, resume.commit_number)?
                .is_some_and(|hash| hash != resume.commit_hash);
        let mut batch = self.ledgers.mirror.begin_batch();
        let mut is_lifted = false;
        self.update_record(&mut batch, realm, |record| {
            if record.resumption.as_ref().is_some_and(|earlier| {
                earlier.station == organization && earlier.key_epoch >= key_epoch
            }) {
                return false;
            }
            let voided = record.incident.take_if(|incident| {
                incident.verdict == Verdict::Quarantined
                    && incident.station == organization
                    && incident.key_epoch < key_epoch
            });
            is_lifted = voided.is_some() && !has_undone_commit;
            if has_undone_commit
                && record
                    .incident
                    .as_ref()
                    .is_none_or(|incident| incident.verdict < Verdict::Diverged)
            {
                record.incident = Some(Incident {
                    verdict: Verdict::Diverged,
                    commit_number: next_number,
                    reason: format!("the station resumed after commit {}", resume.commit_number),
                    station: organization,
                    key_epoch,
                    proof: voided.or(record.incident.take()).and_then(|incident| incident.proof),
                });
            }
            record.resumption = Some(Resumption { resume, station: organization, key_epoch });
            true
        })?;
        batch.finish()?;
        if is_lifted {
            // Heads that were announced during the quarantine have been ignored.
            self.resubscribe(Link::Organization(organization));
        }
        Ok(())
    }

    /// Returns false if the mirror's head was certified after the `Resume`, which may arrive late.
    fn is_head_older_than(&self, realm: &RealmId, station: &VerifiedStation) -> Result<bool> {
        let head_number = self.get_next_number(realm).saturating_sub(1);
        let Some(certificate) = self.ledgers.mirror.read_certificate(realm, head_number)? else {
            // Such a head precedes an invalid commit of its run, or a crash has cut that run short.
            return Ok(self.incidents.is_stopped_before(realm, station.key_epoch));
        };
        self.load_local_evidence(&certificate.station_certificate)?;
        let certifier = self.evidence_cache.get_station(&certificate.station_certificate);
        Ok(certifier.is_ok_and(|certifier| {
            certifier.organization == station.organization
                && certifier.key_epoch < station.key_epoch
        }))
    }
}
