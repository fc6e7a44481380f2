//! Undoes a stop once this node learns that the key behind it had no authority to cause it.

use std::sync::Arc;

use realmlog_core::VerifiedStation;
use realmlog_protocol::{CommitCertificate, KeyStanding, RealmId};
use realmlog_transport::Link;

use super::incidents::{Incident, Resumption, Verdict};
use crate::context::Context;
use crate::error::Result;
use crate::wire::MisbehaviourProof;

impl Context {
    /// Call it whenever the directory has changed.
    pub fn void_unauthorized_incidents(self: &Arc<Self>) {
        self.incidents
            .list_realms()
            .into_iter()
            .for_each(|realm| self.void_incident_or_warn(realm));
    }

    pub(super) fn void_incident_or_warn(self: &Arc<Self>, realm: RealmId) {
        if let Err(error) = self.void_unauthorized_incident(realm) {
            tracing::warn!(%realm, %error, "cannot store that an incident is void");
        }
    }

    /// Drops what rests on a conflicting lineage, a divergence that rests only on the `Resume`
    /// of a retired root, and one from a station that the mirror has left. A certificate of the current key stops the realm again if it must.
    pub(super) fn void_unauthorized_incident(self: &Arc<Self>, realm: RealmId) -> Result<()> {
        let judged = self.incidents.get_record(&realm);
        let judge_root = |resumption: &Resumption| {
            let station = self.load_station(&resumption.resume.station_certificate)?;
            Some(self.key_epochs.judge_root(&station))
        };
        let standing = judged.resumption.as_ref().and_then(judge_root);
        let is_resumption_void = standing == Some(KeyStanding::Conflicting);
        let is_incident_void = match &judged.resumption {
            Some(resumption) if judged.is_diverged_by(resumption) => {
                standing > Some(KeyStanding::Current)
            }
            _ if judged.get_abandonment().is_some_and(|it| self.has_left_station(&realm, it)) => {
                true
            }
            _ => judged.incident.as_ref().is_some_and(|own| self.rests_on_conflicting_key(own)),
        };
        if !is_resumption_void && !is_incident_void {
            return Ok(());
        }
        let (mut batch, mut voided) = (self.ledgers.mirror.begin_batch(), None);
        self.update_record(&mut batch, realm, |record| {
            let is_unchanged = *record == judged;
            record.resumption.take_if(|_| is_unchanged && is_resumption_void);
            voided = record.incident.take_if(|_| is_unchanged && is_incident_void);
            is_unchanged
        })?;
        batch.finish()?;
        if let Some(incident) = voided {
            tracing::warn!(%realm, reason = incident.reason, "voided an incident");
            if let Some(station) =
                self.get_mirrored_station(&realm).filter(|id| *id != incident.station)
            {
                self.resubscribe(Link::Organization(station));
            }
            self.continue_realm(incident);
        }
        Ok(())
    }

    /// Follows the station of a `lifted` incident again, and judges its proof anew.
    pub(super) fn continue_realm(self: &Arc<Self>, lifted: Incident) {
        let (context, link) = (self.clone(), Link::Organization(lifted.station));
        self.resubscribe(link);
        let Some(proof) = lifted.proof else { return };
        self.spawn_task(async move {
            if let Err(error) = context.receive_proof(link, &proof).await {
                tracing::debug!(%error, "cannot judge a stored proof again");
            }
        });
    }

    /// A quarantine rests on every certificate of its proof. A divergence rests on the one that was
    /// current, which has the incident's key epoch.
    fn rests_on_conflicting_key(&self, incident: &Incident) -> bool {
        let certificates = match incident.proof.as_deref() {
            Some(MisbehaviourProof::InvalidCommit { certified, .. }) => {
                vec![&certified.certificate]
            }
            Some(MisbehaviourProof::Fork([left, right])) => {
                vec![&left.certificate, &right.certificate]
            }
            None => return false,
        };
        let load_key =
            |certificate: &CommitCertificate| self.load_station(&certificate.station_certificate);
        let mut keys: Vec<_> = certificates.into_iter().filter_map(load_key).collect();
        let is_conflicting = |key: &Arc<VerifiedStation>| self.key_epochs.is_conflicting(key);
        if incident.verdict == Verdict::Quarantined {
            return keys.iter().any(is_conflicting);
        }
        keys.retain(|key| key.key_epoch == incident.key_epoch);
        !keys.is_empty() && keys.iter().all(is_conflicting)
    }
}
