//! A root-signed `Resume` lifts a quarantine, but never undoes an applied commit.

use std::sync::Arc;

use realmlog_core::{CheckError, SignaturePolicy, Verifier};
use realmlog_protocol::{Resume, Signed, reject};
use realmlog_transport::Link;

use super::incidents::{Resumption, Verdict};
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

        let has_undone_commit = self.get_next_number(&realm)
            > resume.commit_number.saturating_add(1)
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
            if let Some(mut incident) = voided.filter(|_| has_undone_commit) {
                (incident.verdict, incident.commit_number) =
                    (Verdict::Diverged, resume.commit_number.saturating_add(1));
                record.incident = Some(incident);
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
}
