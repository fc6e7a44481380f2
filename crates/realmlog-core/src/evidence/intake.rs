//! Rule V2: verifies evidence objects and adds their verdicts to the cache.

use std::sync::Arc;

use foldhash::HashMap;
use realmlog_crypto::{Hash, KeyError};
use realmlog_protocol::{
    ErrorCode, EvidenceId, EvidenceObject, GrantEvidence, Rejection, RevocationEntry,
    RootAuthority, Signed, StateKey, StateProof, StateValue, StationCertificate, VerifyingKey,
    reject, require,
};

use super::{
    EvidenceCache, HashedEvidence, VerifiedBundle, VerifiedStation, cache::CachedObject,
    check_grant_link,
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
        let objects = objects.into_iter().map(|object| (object.compute_id(), object));
        self.insert_identified(objects.collect(), policy)
    }

    /// Like [`Self::insert_objects`], without hashing the objects again.
    pub fn insert_hashed(
        &self,
        objects: &[HashedEvidence],
        policy: SignaturePolicy,
    ) -> Vec<(EvidenceId, Result<(), CheckError>)> {
        let objects = objects.iter().map(|object| (object.get_id(), &**object));
        self.insert_identified(objects.collect(), policy)
    }

    fn insert_identified(
        &self,
        objects: Vec<(EvidenceId, &EvidenceObject)>,
        policy: SignaturePolicy,
    ) -> Vec<(EvidenceId, Result<(), CheckError>)> {
        let subject_keys = self.parse_subject_keys(&objects);
        let mut verdicts = Vec::with_capacity(objects.len());
        let mut staged_parts = Vec::new();
        let mut staged_bundles = StagedBundles::default();
        for (object_index, ((id, object), key)) in objects.into_iter().zip(subject_keys).enumerate()
        {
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
                    let key = key.unwrap_or_else(|| VerifyingKey::parse(&part.grant.subject_key));
                    self.stage_part(object_index, id, part, key, &staged_bundles).map(|staged| {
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

    /// Returns one item per object: the key of a bundle part that is not cached.
    fn parse_subject_keys(
        &self,
        objects: &[(EvidenceId, &EvidenceObject)],
    ) -> Vec<Option<Result<VerifyingKey, KeyError>>> {
        let select_key = |(index, (id, object)): (usize, &(_, &EvidenceObject))| match object {
            EvidenceObject::Grant(part) if !self.contains_object(id) => {
                Some((index, part.grant.subject_key))
            }
            _ => None,
        };
        let (indexes, encodings): (Vec<_>, Vec<_>) =
            objects.iter().enumerate().filter_map(select_key).unzip();
        let mut keys: Vec<_> = objects.iter().map(|_| None).collect();
        for (index, key) in indexes.into_iter().zip(VerifyingKey::parse_batch(&encodings)) {
            keys[index] = Some(key);
        }
        keys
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
        let unflushed_archive = self.forest.write().insert_entry(id, entry, parent);
        if let Some(archive) = unflushed_archive {
            archive.flush_entries();
        }
        Ok(())
    }

    fn stage_part<'a>(
        &self,
        object_index: usize,
        evidence_id: EvidenceId,
        part: &'a GrantEvidence,
        subject_key: Result<VerifyingKey, KeyError>,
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
        let key = subject_key.map_err(|error| {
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
        let mut last_message = None;
        for StagedPart { part, bundle, issuer_key, certifier, .. } in staged_parts {
            slots.push((
                batch.add_signature(issuer_key, bundle.grant_id.0, &part.grant.signature),
                batch.add_batch_signature(
                    &certifier.station_key,
                    || compute_certified_message(&part.proof, &mut last_message),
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

/// Returns what the certificate of `proof` signs. Grants that committed together share it, so the
/// result for the previous proof is kept in `last_message`.
fn compute_certified_message<'a>(
    proof: &'a StateProof,
    last_message: &mut Option<(&'a StateProof, Option<Hash>)>,
) -> Option<Hash> {
    let get_commit =
        |proof: &'a StateProof| (&proof.summary, proof.previous_hash, &proof.certificate);
    match *last_message {
        Some((last_proof, message)) if get_commit(last_proof) == get_commit(proof) => message,
        _ => {
            let message = proof.certificate.batch.compute_message(proof.compute_commit_hash());
            last_message.insert((proof, message)).1
        }
    }
}
