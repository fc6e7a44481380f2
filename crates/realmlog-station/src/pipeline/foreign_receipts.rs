//! Verifies the receipts that another organization returns, so that no client sees a forged one.

use foldhash::HashMap;
use realmlog_crypto::{BatchItem, verify_batch};
use realmlog_protocol::{
    EventId, EvidenceId, Hash, KeyStanding, OrganizationId, Outcome, RealmId, Receipt, Signature,
    VerifyingKey, reject,
};

use crate::node::Node;

/// What one receipt must prove.
pub(super) struct ExpectedReceipt {
    pub event_id: EventId,
    pub realm: RealmId,
    pub station: OrganizationId,
}

/// One station signature, which many receipts share.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct SignedRoot {
    station: OrganizationId,
    /// Whether it comes from another organization than `station`, and so needs a current key. A
    /// station's own session is under one, and it signs with the previous key during a rotation.
    is_relayed: bool,
    certificate_id: EvidenceId,
    message: Hash,
    signature: Signature,
}

/// Replaces each invalid receipt in `outcomes` by `unknown`. `expected` has one item per outcome,
/// with the organization that has returned it.
pub(super) fn replace_invalid_receipts(
    node: &Node,
    expected: impl Iterator<Item = (OrganizationId, ExpectedReceipt)>,
    outcomes: &mut [Outcome],
) {
    let find_root = |(outcome, (sender, expected)): (&Outcome, _)| match outcome {
        Outcome::Committed(receipt) => find_signed_root(receipt, sender, &expected),
        _ => None,
    };
    let roots: Vec<_> = outcomes.iter().zip(expected).map(find_root).collect();
    let mut keys = HashMap::default();
    for root in roots.iter().flatten() {
        keys.entry(*root).or_insert_with(|| find_station_key(node, root));
    }
    let (known_roots, items): (Vec<&SignedRoot>, Vec<_>) = keys
        .iter()
        .filter_map(|(root, key)| {
            Some((
                root,
                BatchItem { key: key.as_ref()?, message: root.message, signature: &root.signature },
            ))
        })
        .unzip();
    let verdicts: HashMap<_, _> = known_roots.into_iter().zip(verify_batch(&items)).collect();
    for (outcome, root) in outcomes.iter_mut().zip(&roots) {
        let is_valid = root.as_ref().is_some_and(|root| verdicts.get(root) == Some(&true));
        if matches!(outcome, Outcome::Committed(_)) && !is_valid {
            *outcome = Outcome::Unknown(reject!(
                InvalidCertificate,
                "the returned receipt does not prove that the realm's station committed this event"
            ));
        }
    }
}

/// Returns the signature on which `receipt` rests, or `None` if it proves something else.
fn find_signed_root(
    receipt: &Receipt,
    sender: OrganizationId,
    expected: &ExpectedReceipt,
) -> Option<SignedRoot> {
    let (header, certificate) = (&receipt.header, &receipt.certificate);
    (header.realm == expected.realm && receipt.includes_event(&expected.event_id)).then_some(
        SignedRoot {
            station: expected.station,
            is_relayed: sender != expected.station,
            certificate_id: certificate.station_certificate,
            message: certificate.batch.compute_message(header.compute_hash())?,
            signature: certificate.batch.signature,
        },
    )
}

/// A station's first receipt can arrive before its certificate, which the directory also holds.
fn find_station_key(node: &Node, root: &SignedRoot) -> Option<VerifyingKey> {
    node.load_evidence(&root.certificate_id).ok()?;
    let authority = match node.evidence.get_station(&root.certificate_id) {
        Ok(station) if root.is_relayed && node.judge_key(&station) != KeyStanding::Current => {
            return None;
        }
        Ok(station) => station.authority.clone(),
        Err(_) => node
            .transport
            .directory()
            .get_organization(&root.station)?
            .entry
            .addresses
            .identity
            .verify()
            .ok()?,
    };
    (authority.organization == root.station && authority.certificate_id == root.certificate_id)
        .then_some(authority.station_key)
}
