//! A root-signed `Resume` lifts a quarantine, but never undoes an applied commit.
//!
//! A station keeps committing under its old key until the new one is installed, so a member can be
//! past the `Resume` with commits that the new key continues. It diverges only while the station
//! has not certified its head under the new key, so the order of arrival does not decide.
//!
//! Only the current root can stop a realm in this way. A member may receive a `Resume` after its
//! root has been retired, so that one still lifts a quarantine, and does nothing else.

use std::sync::Arc;
use std::time::Duration;

use realmlog_core::{CheckError, SignaturePolicy, Verifier};
use realmlog_protocol::{KeyStanding, RealmId, Resume, Signed, reject};
use realmlog_transport::Link;
use tokio::time::{sleep, timeout};

use super::incidents::{Incident, RealmRecord, Resumption, Verdict};
use crate::context::Context;
use crate::error::{FederationError, Result};

/// How long a node that is past a received `Resume` asks for a new certificate before it stops.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(20);

impl Resumption {
    fn format_divergence_reason(&self) -> String {
        format!("the station resumed after commit {}", self.resume.commit_number)
    }
}

impl RealmRecord {
    fn covers_resumption(&self, other: &Resumption) -> bool {
        self.resumption
            .as_ref()
            .is_some_and(|own| own.station == other.station && own.key_epoch >= other.key_epoch)
    }

    pub(super) fn is_diverged_by(&self, resumption: &Resumption) -> bool {
        self.incident.as_ref().is_some_and(|incident| {
            incident.key_epoch == resumption.key_epoch
                && incident.reason == resumption.format_divergence_reason()
        })
    }

    /// Returns whether `resumption` has lifted a quarantine.
    fn insert_resumption(&mut self, resumption: Resumption, has_undone_commit: bool) -> bool {
        let Resumption { station, key_epoch, .. } = resumption;
        let voided = self.incident.take_if(|incident| {
            incident.verdict == Verdict::Quarantined
                && incident.station == station
                && incident.key_epoch < key_epoch
        });
        let is_lifted = voided.is_some() && !has_undone_commit;
        if has_undone_commit
            && self.incident.as_ref().is_none_or(|incident| incident.verdict < Verdict::Diverged)
        {
            self.incident = Some(Incident {
                verdict: Verdict::Diverged,
                commit_number: resumption.resume.commit_number.saturating_add(1),
                reason: resumption.format_divergence_reason(),
                station,
                key_epoch,
                proof: voided.or(self.incident.take()).and_then(|incident| incident.proof),
            });
        }
        self.resumption = Some(resumption);
        is_lifted
    }
}

impl Context {
    /// Verifies `resume`, applies it to this node, and passes it on.
    pub fn apply_resume(self: &Arc<Self>, resume: Signed<Resume>) -> Result<()> {
        let (resumption, KeyStanding::Current) = self.verify_resume(resume)? else {
            return Err(FederationError::RetiredKey);
        };
        let is_past = self.is_past_resume(&resumption)?;
        self.store_resumption(resumption, is_past)
    }

    /// Like [`Self::apply_resume`], but first lets the station certify a head that is past `resume`.
    pub async fn receive_resume(self: &Arc<Self>, resume: Signed<Resume>) -> Result<()> {
        let (resumption, root_standing) = self.verify_resume(resume)?;
        let realm = resumption.resume.realm;
        if self.incidents.get_record(&realm).covers_resumption(&resumption) {
            return Ok(());
        }
        if root_standing != KeyStanding::Current {
            let only_lifts = root_standing == KeyStanding::Retired
                && self.incidents.is_stopped_before(&realm, resumption.key_epoch)
                && !self.conflicts_with_resume(&resumption.resume)?;
            return match only_lifts {
                true => self.store_resumption(resumption, false),
                false => Err(FederationError::RetiredKey),
            };
        }
        if !self.is_past_resume(&resumption)?
            || timeout(CONFIRMATION_TIMEOUT, self.confirm_head(&resumption)).await == Ok(true)
        {
            return self.store_resumption(resumption, false);
        }
        // The mirror has kept advancing, possibly into the next station's tenure.
        self.apply_resume(resumption.resume)
    }

    /// Also returns the standing of the root that signed `resume`.
    fn verify_resume(&self, resume: Signed<Resume>) -> Result<(Resumption, KeyStanding)> {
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
        let is_station = ledger.read_partial_state(&realm, |state| {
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
        self.observe_key_epoch(&station);
        let resumption = Resumption { resume, station: organization, key_epoch };
        Ok((resumption, self.key_epochs.judge_root(&station)))
    }

    fn store_resumption(self: &Arc<Self>, resumption: Resumption, is_past: bool) -> Result<()> {
        let (realm, station) = (resumption.resume.realm, resumption.station);
        let has_undone_commit = is_past || self.conflicts_with_resume(&resumption.resume)?;
        let mut batch = self.ledgers.mirror.begin_batch();
        let (mut is_new, mut is_lifted) = (false, false);
        self.update_record(&mut batch, realm, |record| {
            is_new = !record.covers_resumption(&resumption);
            is_lifted = is_new && record.insert_resumption(resumption, has_undone_commit);
            is_new
        })?;
        if is_new {
            self.schedule_divergence_check(&realm);
        }
        if is_lifted {
            // Heads that were announced during the quarantine have been ignored.
            self.resubscribe(Link::Organization(station));
        }
        batch.finish()?;
        // The root may have been retired since it was judged.
        self.void_unauthorized_incident(realm)
    }

    fn conflicts_with_resume(&self, resume: &Resume) -> Result<bool> {
        let applied_hash = self.read_commit_hash(&resume.realm, resume.commit_number)?;
        Ok(applied_hash.is_some_and(|hash| hash != resume.commit_hash))
    }

    /// Returns whether the mirror has commits after the `Resume` that only an earlier key certifies.
    fn is_past_resume(
        &self,
        Resumption { resume, station, key_epoch }: &Resumption,
    ) -> Result<bool> {
        let head_number = self.get_next_number(&resume.realm).saturating_sub(1);
        if head_number <= resume.commit_number {
            return Ok(false);
        }
        let Some(certificate) = self.ledgers.mirror.read_certificate(&resume.realm, head_number)?
        else {
            // Such a head precedes an invalid commit of its run, or a crash has cut that run short.
            return Ok(self.incidents.is_stopped_before(&resume.realm, *key_epoch));
        };
        self.load_local_evidence(&certificate.station_certificate)?;
        let certifier = self.evidence_cache.get_station(&certificate.station_certificate);
        Ok(certifier.is_ok_and(|certifier| {
            certifier.organization == *station
                && (certifier.key_epoch < *key_epoch || self.key_epochs.is_conflicting(&certifier))
        }))
    }

    /// If only a `Resume` has stopped `realm`, continues it once the station certifies its head.
    pub(super) fn schedule_divergence_check(self: &Arc<Self>, realm: &RealmId) {
        let (context, record) = (self.clone(), self.incidents.get_record(realm));
        if let Some(resumption) = record.resumption.clone().filter(|own| record.is_diverged_by(own))
        {
            self.spawn_task(async move {
                if let Err(error) = context.check_divergence(&resumption).await {
                    tracing::warn!(realm = %resumption.resume.realm, %error, "cannot check a divergence");
                }
            });
        }
    }

    async fn check_divergence(self: &Arc<Self>, resumption: &Resumption) -> Result<()> {
        if self.conflicts_with_resume(&resumption.resume)? || !self.confirm_head(resumption).await {
            return Ok(());
        }
        let (mut batch, mut lifted) = (self.ledgers.mirror.begin_batch(), None);
        self.update_record(&mut batch, resumption.resume.realm, |record| {
            let is_diverged = record.is_diverged_by(resumption);
            lifted = record.incident.take_if(|_| is_diverged);
            is_diverged
        })?;
        batch.finish()?;
        // The `Resume` has not voided a proof of its own key epoch.
        lifted.into_iter().for_each(|incident| self.continue_realm(incident));
        Ok(())
    }

    /// Asks the station's nodes until one has a commit at the mirror's head under the new key.
    /// Returns whether that is the applied commit.
    async fn confirm_head(self: &Arc<Self>, resumption: &Resumption) -> bool {
        let mut delay = MIN_RETRY_DELAY;
        loop {
            for link in self.list_bulk_links(resumption.station) {
                match self.request_head_certificate(link, resumption).await {
                    Ok(is_confirmed) => return is_confirmed,
                    Err(error) => tracing::debug!(?link, %error, "cannot get a head's certificate"),
                }
            }
            sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(2 * delay);
        }
    }

    async fn request_head_certificate(
        self: &Arc<Self>,
        link: Link,
        resumption: &Resumption,
    ) -> Result<bool> {
        let realm = resumption.resume.realm;
        let Some(head) = self.ledgers.mirror.get_head(&realm) else { return Ok(false) };
        let certificate = self.request_commit_certificate(link, realm, head.number).await?;
        self.resolve_certificates(link, realm, &[certificate.station_certificate], &[]).await?;
        let certifier = self.evidence_cache.get_station(&certificate.station_certificate);
        if !certifier.is_ok_and(|certifier| {
            certifier.organization == resumption.station
                && certifier.key_epoch >= resumption.key_epoch
                && !self.key_epochs.is_retired(&certifier)
        }) {
            return Err(FederationError::RetiredKey);
        }
        let verifier = Verifier::new(&self.evidence_cache, SignaturePolicy::Verify);
        Ok(verifier.verify_certificate(head.commit_hash, &certificate).is_ok())
    }
}
