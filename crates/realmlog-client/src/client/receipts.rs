//! Finds the generation of a submission's receipts.
//!
//! A receipt can arrive after a recovery has lost its commit. The generation that the client knows
//! then would give it the token of another event. A generation therefore counts only if the client
//! knew it both before the request and after the receipt.

use std::time::Duration;

use realmlog_protocol::{
    Generation, OrganizationId, Outcome, RealmId, Receipt, Submission, reject,
};
use tokio::time::Instant;

use crate::connection::Order;
use crate::{Client, Result};

/// During a longer submission, a realm can have been transferred, recovered and returned. Its receipt
/// then has a known certificate and an unknown generation.
const SLOW_SUBMISSION_DURATION: Duration = Duration::from_secs(1);

impl Client {
    /// Submits the events of one realm, or one transaction. Returns their outcomes, and the
    /// generation of the unverified receipts among them.
    pub(super) async fn submit_signed(
        &self,
        station: OrganizationId,
        submissions: &[Submission],
    ) -> (Vec<Outcome>, Generation) {
        let realm = match &submissions[0].event {
            event if event.realm == RealmId::ZERO => event.get_target_realm(event.compute_id()),
            event => event.realm,
        };
        let previous = self.get_generation(realm);
        let (mut outcomes, generation) = self.submit_and_observe(realm, station, submissions).await;
        let is_ambiguous = |outcome: &Outcome| {
            generation != previous
                && matches!(outcome, Outcome::Committed(receipt)
                    if receipt.header.number >= generation.first_commit)
        };
        if !outcomes.iter().any(is_ambiguous) {
            return (outcomes, generation);
        }
        // The station returns the same position if it has kept the commit.
        let pairs = submissions.iter().zip(&mut outcomes).filter(|(_, it)| is_ambiguous(it));
        let (repeated, targets): (Vec<_>, Vec<_>) =
            pairs.map(|(submission, outcome)| (submission.clone(), outcome)).unzip();
        let (new_outcomes, current) =
            Box::pin(self.submit_and_observe(realm, station, &repeated)).await;
        for (target, outcome) in targets.into_iter().zip(new_outcomes) {
            *target = match outcome {
                Outcome::Committed(_) if current == generation => outcome,
                Outcome::Committed(_) => Outcome::Unknown(reject!(
                    ReplicaBehind,
                    "the generation of realm {realm} has changed during two submissions"
                )),
                Outcome::Refused(reason) | Outcome::Expired(reason) | Outcome::Unknown(reason) => {
                    Outcome::Unknown(reason)
                }
            };
        }
        (outcomes, generation)
    }

    /// Returns the outcomes, and the generation that this client knows after their certificates.
    async fn submit_and_observe(
        &self,
        realm: RealmId,
        station: OrganizationId,
        submissions: &[Submission],
    ) -> (Vec<Outcome>, Generation) {
        let (connection, start_time) = (&self.connection, Instant::now());
        let mut outcomes = match submissions {
            [first, ..] if first.event.transaction.is_some() => {
                connection.submit_batched_transaction(station, submissions).await
            }
            [only] => vec![connection.submit_batched(station, only.clone()).await],
            all => connection.submit_to_station(Some(station), all, Order::Kept, start_time).await,
        };
        if start_time.elapsed() >= SLOW_SUBMISSION_DURATION
            && outcomes.iter().any(|outcome| matches!(outcome, Outcome::Committed(_)))
            && self.get_position(realm).is_some()
        {
            let read = async { Ok(self.refresh_generation(realm).await) };
            _ = Box::pin(self.generation_reads.run_read(realm, read)).await;
        }
        let mut observed_certificate = None;
        for outcome in &mut outcomes {
            let Outcome::Committed(receipt) = outcome else { continue };
            let certificate = receipt.certificate.station_certificate;
            if observed_certificate != Some(certificate) {
                match self.observe_certifier(realm, station, receipt).await {
                    Ok(()) => observed_certificate = Some(certificate),
                    Err(error) => *outcome = Outcome::Unknown(error.to_rejection()),
                }
            }
        }
        (outcomes, self.get_generation(realm))
    }

    async fn observe_certifier(
        &self,
        realm: RealmId,
        known_station: OrganizationId,
        Receipt { header, certificate, .. }: &Receipt,
    ) -> Result<()> {
        let id = certificate.station_certificate;
        let signer = self.connection.get_station_authority(id).await?.organization;
        // This reads the head after a transfer, which can follow a recovery of the former station.
        if signer != known_station && header.realm == realm {
            Box::pin(self.verify_commit(header, certificate, known_station)).await?;
        }
        self.observe_certificate(realm, id).await
    }
}
