//! Rule V2: verifies evidence objects and adds their verdicts to the cache.

use std::sync::Arc;

use foldhash::HashMap;
use realmlog_protocol::{
    ErrorCode, EvidenceId, EvidenceObject, GrantEvidence, Rejection, RevocationEntry,
    RootAuthority, Signed, StateKey, StateValue, StationCertificate, VerifyingKey, reject, require,
};

use super::{
    EvidenceCache, VerifiedBundle, VerifiedStation, cache::CachedObject, check_grant_link,
};
use crate::{CheckError, SignaturePolicy, signature_batch::SignatureBatch};

/// A bundle part that has passed every check except its two signatures.
struct StagedPart<'a> {
    object_index: usize,
    part: &'a GrantEvidence,
    bundle: Arc<VerifiedBundle>,
    issuer_key: VerifyingKey,
    certifier: Arc<VerifiedStation>,
}

type StagedBundles = HashMap<EvidenceId, Arc<VerifiedBundle>>;

impl EvidenceCache {
    /// Verifies `objects`, dependencies first, and returns the id and verdict of each.
    ///
    /// Invalid objects are cached too, so that an entry that names one gets a verdict. Store only
    /// valid objects where [`Self::insert_trusted`] will read them.
    pub fn verify_and_insert(
        &self,
        objects: &[EvidenceObject],
    ) -> Vec<(EvidenceId, Result<(), CheckError>)> {
        self.insert_objects(objects, SignaturePolicy::Verify)
    }

    /// Like [`Self::verify_and_insert`], for objects that this organization has found valid.
    pub fn insert_trusted(
        &self,
        objects: &[EvidenceObject],
    ) -> Vec<(EvidenceId, Result<(), CheckError>)> {
        self.insert_objects(objects, SignaturePolicy::Trusted)
    }

    /// Calls [`Self::verify_and_insert`] or [`Self::insert_trusted`], according to `policy`.
    pub fn insert_objects<'a>(
        &self,
        objects: impl IntoIterator<Item = &'a EvidenceObject>,
        policy: SignaturePolicy,
    ) -> Vec<(EvidenceId, Result<(), CheckError>)> {
        let mut verdicts = Vec::new();
        let mut staged_parts = Vec::new();
        let mut staged_bundles = StagedBundles::default();
        for (object_index, object) in objects.into_iter().enumerate() {
            let id = object.compute_id();
            let verdict = match (self.get_object(&id), object) {
                (Some(CachedObject::Invalid(rejection)), _) => {
                    Err(Rejection::clone(&rejection).into())
                }
                (Some(_), _) => Ok(()),
                (None, EvidenceObject::Genesis(genesis)) => {
                    self.insert_root(id, RootAuthority::from_genesis(genesis))
                }
                (None, EvidenceObject::RootRotation(rotation)) => self
                    .resolve_root(&rotation.predecessor)
                    .and_then(|root| self.insert_root(id, root.verify_rotation(rotation))),
                (None, EvidenceObject::StationCertificate(certificate)) => {
                    self.insert_station(id, certificate)
                }
                (None, EvidenceObject::Revocation(entry)) => self.insert_revocation(id, entry),
                (None, EvidenceObject::Grant(part)) => {
                    self.stage_part(object_index, id, part, &staged_bundles).map(|staged| {
                        staged_bundles.insert(id, staged.bundle.clone());
                        staged_parts.push(staged);
                    })
                }
            };
            if let Err(CheckError::Invalid(rejection)) = &verdict {
                self.insert_object(id, CachedObject::Invalid(Arc::new(rejection.clone())));
            }
            verdicts.push((id, verdict));
        }
        for (object_index, rejection) in self.insert_staged_parts(&staged_parts, policy) {
            verdicts[object_index].1 = Err(rejection.into());
        }
        verdicts
    }

    fn insert_root(
        &self,
        id: EvidenceId,
        root: Result<RootAuthority, Rejection>,
    ) -> Result<(), CheckError> {
        self.insert_object(id, CachedObject::Root(Arc::new(root?)));
        Ok(())
    }

    fn insert_station(
        &self,
        id: EvidenceId,
        certificate: &Signed<StationCertificate>,
    ) -> Result<(), CheckError> {
        let root = self.resolve_root(&certificate.root)?;
        let (base_count, base_hash) = match self.ignores_base_logs {
            true => (0, EvidenceId::ZERO),
            false => (certificate.revocation_count, certificate.revocation_hash),
        };
        let base_log = self.resolve_log(
            &root.organization,
            base_count,
            &base_hash,
            ErrorCode::InvalidEvidence,
        )?;
        let authority = root.verify_certificate(certificate)?;
        let station = VerifiedStation { authority, root, base_log, forest: self.forest.clone() };
        self.insert_object(id, CachedObject::Station(Arc::new(station)));
        Ok(())
    }

    fn insert_revocation(&self, id: EvidenceId, entry: &RevocationEntry) -> Result<(), CheckError> {
        require!(entry.count > 0, InvalidEvidence, "a revocation entry has count 0");
        let parent = self.resolve_log(
            &entry.organization,
            entry.count - 1,
            &entry.previous,
            ErrorCode::InvalidEvidence,
        )?;
        self.forest.write().insert_entry(id, entry, parent);
        Ok(())
    }

    fn stage_part<'a>(
        &self,
        object_index: usize,
        evidence_id: EvidenceId,
        part: &'a GrantEvidence,
        staged_bundles: &StagedBundles,
    ) -> Result<StagedPart<'a>, CheckError> {
        let GrantEvidence { issuer, grant, proof } = part;
        let parent = match (grant.parent, staged_bundles.get(issuer)) {
            (_, Some(parent)) => Some(parent.clone()),
            (Some(_), None) => Some(self.get_bundle(issuer)?),
            (None, None) => None,
        };
        let (organization, issuer_key) = match &parent {
            Some(parent) => (parent.get_organization(), parent.key.clone()),
            None => self.resolve_root(issuer).map(|root| (root.organization, root.key.clone()))?,
        };
        let grant_id = grant.compute_id();
        check_grant_link(
            &organization,
            parent.as_ref().map(|parent| (parent.grant_id, &parent.grant)),
            grant,
        )
        .map_err(|rejection| reject!(InvalidEvidence, "grant {grant_id}: {}", rejection.message))?;
        let key = VerifyingKey::parse(&grant.subject_key).map_err(|error| {
            reject!(InvalidEvidence, "subject_key of grant {grant_id}: {error}")
        })?;

        let certifier = self
            .resolve_station(&proof.certificate.station_certificate, ErrorCode::InvalidEvidence)?;
        require!(
            certifier.organization == organization
                && proof.summary.realm == organization.derive_control_realm()
                && proof.proves_value(&StateKey::LiveGrant(grant_id), Some(&StateValue::LiveGrant)),
            InvalidEvidence,
            "the proof does not show grant {grant_id} in the control realm of organization {organization}"
        );
        let bundle = VerifiedBundle::new(evidence_id, grant_id, grant.content.clone(), key, parent);
        Ok(StagedPart { object_index, part, bundle: Arc::new(bundle), issuer_key, certifier })
    }

    /// Verifies all signatures in one batch. Returns the object index of each invalid part.
    fn insert_staged_parts(
        &self,
        staged_parts: &[StagedPart<'_>],
        policy: SignaturePolicy,
    ) -> Vec<(usize, Rejection)> {
        let mut batch = SignatureBatch::new(policy);
        let mut slots = Vec::with_capacity(staged_parts.len());
        for StagedPart { part, bundle, issuer_key, certifier, .. } in staged_parts {
            slots.push((
                batch.add_signature(issuer_key, bundle.grant_id.0, &part.grant.signature),
                batch.add_batch_signature(
                    &certifier.station_key,
                    || {
                        part.proof
                            .certificate
                            .batch
                            .compute_message(part.proof.compute_commit_hash())
                    },
                    &part.proof.certificate.batch,
                ),
            ));
        }
        let results = batch.verify();

        let mut rejections = HashMap::<EvidenceId, Rejection>::default();
        let mut invalid_parts = Vec::new();
        for (staged, (grant_slot, certificate_slot)) in staged_parts.iter().zip(slots) {
            let VerifiedBundle { evidence_id, grant_id, .. } = *staged.bundle;
            let rejection = if let Some(parent_rejection) = rejections.get(&staged.part.issuer) {
                parent_rejection.clone()
            } else if !results.is_valid(grant_slot) {
                reject!(InvalidEvidence, "grant {grant_id} is not signed by its issuer")
            } else if !results.is_valid(certificate_slot) {
                reject!(InvalidEvidence, "the control commit of grant {grant_id} is not certified")
            } else {
                self.insert_object(evidence_id, CachedObject::Bundle(staged.bundle.clone()));
                continue;
            };
            self.insert_object(evidence_id, CachedObject::Invalid(Arc::new(rejection.clone())));
            invalid_parts.push((staged.object_index, rejection.clone()));
            rejections.insert(evidence_id, rejection);
        }
        invalid_parts
    }
}
