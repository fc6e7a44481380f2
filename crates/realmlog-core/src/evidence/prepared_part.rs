//! The hashes and the key of bundle parts, computed for many parts in parallel lanes.

use realmlog_crypto::{Hash, HashPlan, KeyError};
use realmlog_protocol::{
    BatchSignature, Domain, Grant, GrantEvidence, GrantId, Signable, StateKey, StateValue,
    VerifyingKey,
};

use crate::SignaturePolicy;

/// What rule V2 derives from one bundle part without any other evidence.
pub(super) struct PreparedPart {
    pub grant_id: GrantId,
    pub subject_key: Result<VerifyingKey, KeyError>,
    /// Whether the proof shows the grant live in the state that it names.
    pub is_proven: bool,
    /// What the proof's certificate must sign, or `None` if its path is malformed or trusted.
    pub certified_message: Option<Hash>,
}

/// Returns one item per part. A proof shows nothing without its certificate's signature, so
/// [`SignaturePolicy::Trusted`] skips both.
pub(super) fn prepare_parts(
    parts: &[&GrantEvidence],
    policy: SignaturePolicy,
) -> Vec<PreparedPart> {
    let grant_ids = Grant::DOMAIN.hash_batch(parts.iter().map(|part| &part.grant.content));
    let keys =
        VerifyingKey::parse_batch(&Vec::from_iter(parts.iter().map(|part| part.grant.subject_key)));
    let proofs = (policy == SignaturePolicy::Verify)
        .then(|| (check_proofs(parts, &grant_ids), compute_certified_messages(parts)));
    let build_part = |(index, subject_key): (usize, _)| PreparedPart {
        grant_id: GrantId(grant_ids[index]),
        subject_key,
        is_proven: proofs.as_ref().is_none_or(|(verdicts, _)| verdicts[index]),
        certified_message: proofs.as_ref().and_then(|(_, messages)| messages[index]),
    };
    keys.into_iter().enumerate().map(build_part).collect()
}

fn check_proofs(parts: &[&GrantEvidence], grant_ids: &[Hash]) -> Vec<bool> {
    let keys =
        Domain::StateKey.hash_batch(grant_ids.iter().map(|id| StateKey::LiveGrant(GrantId(*id))));
    let node_count = parts.iter().map(|part| part.proof.map_proof.steps.len() + 1).sum();
    let (value, mut plan) =
        (StateValue::LiveGrant.compute_hash(), HashPlan::with_capacity(node_count));
    let roots: Vec<_> = parts
        .iter()
        .zip(&keys)
        .map(|(part, key)| part.proof.map_proof.plan_root(key, Some(&value), &mut plan))
        .collect();
    let results = plan.evaluate();
    let inputs = parts.iter().zip(roots);
    inputs
        .map(|(part, root)| root.is_some_and(|root| results[root] == part.proof.summary.map_root))
        .collect()
}

fn compute_certified_messages(parts: &[&GrantEvidence]) -> Vec<Option<Hash>> {
    let proofs = parts.iter().map(|part| &part.proof);
    let digests = Domain::StateDigest.hash_batch(proofs.clone().map(|proof| &proof.summary));
    let headers = proofs
        .clone()
        .zip(digests)
        .map(|(proof, digest)| proof.summary.build_header(proof.previous_hash, digest));
    let commit_hashes = Domain::Commit.hash_batch(headers);
    BatchSignature::compute_messages(
        proofs.map(|proof| &proof.certificate.batch).zip(&commit_hashes),
    )
}
