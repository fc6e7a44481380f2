//! Verifies offline that an organization has committed a grant.

use realmlog_protocol::{
    EvidenceBundle, EvidenceId, EvidenceObject, Grant, GrantId, GrantKind, StateKey, StateValue,
    StationIdentity, VerifyingKey,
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
        let identity = find_station_identity(bundle, certificate.station_certificate);
        identity.and_then(|identity| identity.verify().ok()).is_some_and(|station| {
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

/// Returns the last grant of `bundle` if a root key of its organization has issued it to an
/// administrator. Unlike [`verify_grant`], this does not trust the station's key.
pub fn verify_administrator(bundle: &EvidenceBundle) -> Option<&Grant> {
    let Some(EvidenceObject::Grant(part)) = bundle.objects.last() else { return None };
    let identity = find_station_identity(bundle, part.proof.certificate.station_certificate)?;
    let rotated_keys = identity.rotations.iter().map(|rotation| rotation.root_key);
    let mut root_keys = rotated_keys.chain([identity.genesis.root_key]);
    let is_valid = part.grant.kind == GrantKind::Administrator
        && identity.verify().ok()?.organization == part.grant.organization
        && root_keys
            .any(|key| VerifyingKey::parse(&key).is_ok_and(|it| part.grant.is_signed_by(&it)));
    is_valid.then_some(&part.grant.content)
}

/// Returns the station certificate `id` of `bundle` with the bundle's root keys up to its own.
fn find_station_identity(bundle: &EvidenceBundle, id: EvidenceId) -> Option<StationIdentity> {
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
    Some(StationIdentity { genesis, rotations, certificate })
}
