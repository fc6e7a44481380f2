//! Verifies commit certificates from the id of the certifying organization alone.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use realmlog_protocol::{
    CommitCertificate, EvidenceId, Hash, OrganizationId, Signature, StationAuthority,
    StationIdentity,
};

use crate::transport::Request;
use crate::{ClientError, Connection, Result};

/// A cache is emptied when it reaches this size.
const MAX_CACHE_ENTRIES: usize = 4_096;

#[derive(Default)]
pub(super) struct Verifier {
    stations: Mutex<HashMap<EvidenceId, Arc<StationAuthority>>>,
    /// One signature covers a whole batch of receipts, so it is verified once.
    verified_batches: Mutex<HashSet<(EvidenceId, Hash, Signature)>>,
}

impl Connection {
    /// Fetches the station certificate `id` and verifies it from its organization's genesis.
    pub async fn get_station_authority(&self, id: EvidenceId) -> Result<Arc<StationAuthority>> {
        if let Some(station) = self.0.verifier.stations.lock().get(&id) {
            return Ok(station.clone());
        }
        let request = Request::get(&format!("/v1/station-certificates/{id}"), &())?;
        let identity: StationIdentity = self.fetch_json(&request).await?;
        let station = Arc::new(identity.verify().map_err(ClientError::from_response)?);
        if station.certificate_id != id {
            let message = format!("station certificate {}, expected {id}", station.certificate_id);
            return Err(ClientError::InvalidResponse(message));
        }
        let mut stations = self.0.verifier.stations.lock();
        if stations.len() >= MAX_CACHE_ENTRIES {
            stations.clear();
        }
        stations.insert(id, station.clone());
        Ok(station)
    }

    /// Checks that `certificate` covers `commit_hash` and returns the organization that signed it.
    pub async fn verify_certificate(
        &self,
        commit_hash: Hash,
        certificate: &CommitCertificate,
    ) -> Result<OrganizationId> {
        let station = self.get_station_authority(certificate.station_certificate).await?;
        let message = certificate.batch.compute_message(commit_hash);
        if !message.is_some_and(|message| {
            self.0.verifier.verify_batch(&station, message, certificate.batch.signature)
        }) {
            let message = format!(
                "organization {} did not certify commit {commit_hash}",
                station.organization
            );
            return Err(ClientError::InvalidResponse(message));
        }
        Ok(station.organization)
    }
}

impl Verifier {
    fn verify_batch(
        &self,
        station: &StationAuthority,
        message: Hash,
        signature: Signature,
    ) -> bool {
        let batch = (station.certificate_id, message, signature);
        if self.verified_batches.lock().contains(&batch) {
            return true;
        }
        if !station.station_key.verify(&message, &signature) {
            return false;
        }
        let mut verified_batches = self.verified_batches.lock();
        if verified_batches.len() >= MAX_CACHE_ENTRIES {
            verified_batches.clear();
        }
        verified_batches.insert(batch);
        true
    }
}
