//! Verifies offline that an organization has committed a grant.

use realmlog_protocol::{
    EvidenceBundle, EvidenceId, EvidenceObject, Grant, GrantId, StateKey, StateValue,
    StationAuthority, StationIdentity,
};

use crate::{ClientError, Result};

/// Returns the grant `id` of `bundle` if the bundle proves that the grant's `organization` has
/// committed it. The grant may since have expired or been revoked.
///
/// Its subject can edit a credential or bundle file, so call this before signing any of its terms.
pub fn verify_grant(bundle: &EvidenceBundle, id: GrantId) -> Result<&Grant> {
    let part = bundle.objects.iter().rev().find_map(|object| match object {
        EvidenceObject::Grant(part) if part.grant.compute_id() == id => Some(part),
        _ => None,
    });
    let part = part.filter(|part| {
        let (proof, certificate) = (&part.proof, &part.proof.certificate);
        verify_station(bundle, certificate.station_certificate).is_some_and(|station| {
            station.organization == part.grant.organization
                && station.has_signed(proof.compute_commit_hash(), certificate)
                && proof.proves_value(&StateKey::LiveGrant(id), Some(&StateValue::LiveGrant))
        })
    });
    part.map(|part| &part.grant.content).ok_or_else(|| {
        ClientError::InvalidInput(format!(
            "the bundle does not prove that grant {id} was issued; it was edited or is damaged"
        ))
    })
}

/// Verifies the station certificate `id` of `bundle` from the bundle's genesis.
fn verify_station(bundle: &EvidenceBundle, id: EvidenceId) -> Option<StationAuthority> {
    let (mut genesis, mut rotations, mut certificate) = (None, Vec::new(), None);
    for object in &bundle.objects {
        match object.clone() {
            EvidenceObject::Genesis(value) => genesis = Some(value),
            EvidenceObject::RootRotation(value) => rotations.push(value),
            EvidenceObject::StationCertificate(value) if object.compute_id() == id => {
                certificate = Some(value)
            }
            _ => {}
        }
    }
    let (genesis, certificate) = genesis.zip(certificate)?;
    rotations.truncate(certificate.key_epoch.root_generation as usize);
    StationIdentity { genesis, rotations, certificate }.verify().ok()
}
