//! Rule V2: verifies evidence objects and adds their verdicts to the cache.

use std::sync::Arc;

use foldhash::HashMap;
use realmlog_crypto::Hash;
use realmlog_protocol::{
    ErrorCode, EvidenceId, EvidenceObject, GrantEvidence, HashedSegment, Rejection, RootAuthority,
    Signed, StationCertificate, VerifyingKey, reject, require,
};

use super::{
    EvidenceCache, HashedEvidence, VerifiedBundle, VerifiedStation,
    cache::CachedObject,
    check_grant_link,
    prepared_part::{PreparedPart, prepare_parts},
};
use crate::{CheckError, SignaturePolicy, signature_batch::SignatureBatch};

/// The objects that are hashed together.
const GROUP_LENGTH: usize = 96;
/// Every check of an entry waits for the forest's lock.
const REVOCATIONS_PER_LOCK: usize = 256;

/// A bundle part that has passed every check except its two signatures.
struct StagedPart<'a> {
    object_index: usize,
    part: &'a GrantEvidence,
    bundle: Arc<VerifiedBundle>,
    issuer_key: VerifyingKey,
    certifier: Arc<VerifiedStation>,
    certified_message: Option<Hash>,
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

    /// Like [`Self::insert_trusted`], for objects that were read from storage together with their ids.
    pub fn insert_stored(
        &self,
        objects: &[(EvidenceId, EvidenceObject)],
    ) -> Vec<(EvidenceId, Result<(), CheckError>)> {
        let objects = objects.iter().map(|(id, object)| (*id, object));
        self.insert_identified(objects.collect(), SignaturePolicy::Trusted)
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
        let prepared_parts =
            objects.chunks(GROUP_LENGTH).flat_map(|group| self.prepare_new_parts(group, policy));
        let mut verdicts = Vec::with_capacity(objects.len());
        let mut staged_parts = Vec::new();
        let mut staged_bundles = StagedBundles::default();
        for (object_index, (&(id, object), prepared)) in
            objects.iter().zip(prepared_parts).enumerate()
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
                (None, EvidenceObject::Revocation(entry)) => {
                    self.insert_revocations(&HashedSegment::from_entry(id, *entry))
                }
                (None, EvidenceObject::Grant(part)) => {
                    let prepared =
                        prepared.unwrap_or_else(|| prepare_parts(&[part], policy).swap_remove(0));
                    self.stage_part(object_index, id, part, prepared, &staged_bundles).map(
                        |staged| {
                            staged_bundles.insert(id, staged.bundle.clone());
                            staged_parts.push(staged);
                        },
                    )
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

    /// Returns one item per object, which is `Some` for a bundle part that is not cached.
    fn prepare_new_parts(
        &self,
        objects: &[(EvidenceId, &EvidenceObject)],
        policy: SignaturePolicy,
    ) -> Vec<Option<PreparedPart>> {
        let parts: Vec<_> = objects
            .iter()
            .map(|(id, object)| match object {
                EvidenceObject::Grant(part) if !self.contains_object(id) => Some(&**part),
                _ => None,
            })
            .collect();
        let new_parts = Vec::from_iter(parts.iter().flatten().copied());
        let mut prepared = prepare_parts(&new_parts, policy).into_iter();
        parts.iter().map(|part| part.and_then(|_| prepared.next())).collect()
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
        let station = VerifiedStation { authority, root, base_log };
        self.insert_object(id, CachedObject::Station(Arc::new(station)));
        Ok(())
    }

    /// Verifies that `segment` continues a cached log, and inserts its entries. An invalid segment
    /// leaves no verdict.
    pub fn insert_revocations(&self, segment: &HashedSegment) -> Result<(), CheckError> {
        require!(segment.first_count > 0, InvalidEvidence, "a revocation entry has count 0");
        let organization = segment.organization;
        let mut log = self.resolve_log(
            &organization,
            segment.first_count - 1,
            &segment.previous,
            ErrorCode::InvalidEvidence,
        )?;
        let id_groups = segment.get_ids().chunks(REVOCATIONS_PER_LOCK);
        for (ids, grants) in id_groups.zip(segment.grants.chunks(REVOCATIONS_PER_LOCK)) {
            let mut forest = self.forest.write();
            log = forest.insert_entries(organization, ids, grants, log);
            let unflushed_archive = forest.archive_excess_entries();
            drop(forest);
            if let Some(archive) = unflushed_archive {
                archive.flush_entries();
            }
        }
        Ok(())
    }

    fn stage_part<'a>(
        &self,
        object_index: usize,
        evidence_id: EvidenceId,
        part: &'a GrantEvidence,
        prepared: PreparedPart,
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
        let PreparedPart { grant_id, subject_key, is_proven, certified_message } = prepared;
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
                && is_proven,
            InvalidEvidence,
            "the proof does not show grant {grant_id} in the control realm of organization {organization}"
        );
        let bundle = VerifiedBundle::new(evidence_id, grant_id, grant.content.clone(), key, parent);
        Ok(StagedPart {
            object_index,
            part,
            bundle: Arc::new(bundle),
            issuer_key,
            certifier,
            certified_message,
        })
    }

    /// Verifies all signatures in one batch. Returns the object index of each invalid part.
    fn insert_staged_parts(
        &self,
        staged_parts: &[StagedPart<'_>],
        policy: SignaturePolicy,
    ) -> Vec<(usize, Rejection)> {
        let mut batch = SignatureBatch::with_capacity(policy, staged_parts.len());
        let mut slots = Vec::with_capacity(staged_parts.len());
        for StagedPart { part, bundle, issuer_key, certifier, certified_message, .. } in
            staged_parts
        {
            slots.push((
                batch.add_signature(issuer_key, bundle.grant_id.0, &part.grant.signature),
                batch.add_batch_signature(
                    &certifier.station_key,
                    *certified_message,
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
