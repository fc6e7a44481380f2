//! Keeps a backup from reviving a tenure beside a station that another transfer has given the realm.
//!
//! The former station that has made both transfers may be withdrawn, and then denies neither. Two logs
//! conflict if neither one's tenures begin with the other's.

use foldhash::HashMap;
use realmlog_protocol::{Domain, Hash, OrganizationId, RealmId, Rejection};

use super::denied_transfers::MAX_TRANSFERS_PER_REQUEST;
use super::local_log::list_tenures;
use crate::machine::RealmMark;
use crate::maintenance::transfer_messages::{SourceRequest, SourceResponse, TenureDigest};
use crate::node::Node;

type Tenure = (u64, OrganizationId);

/// No key signs this hash.
fn hash_tenures(realm: RealmId, tenures: &[Tenure]) -> Hash {
    Domain::TransferAcceptance.hash(&(realm, tenures))
}

impl TenureDigest {
    fn new(realm: RealmId, tenures: &[Tenure]) -> Self {
        Self { count: tenures.len() as u32, hash: hash_tenures(realm, tenures) }
    }

    fn is_prefix_of(self, realm: RealmId, tenures: &[Tenure]) -> bool {
        tenures.get(..self.count as usize).is_some_and(|prefix| Self::new(realm, prefix) == self)
    }
}

impl Node {
    /// Stops each realm that `peer` orders on a conflicting branch.
    pub(super) async fn collect_other_branches(
        &self,
        peer: OrganizationId,
    ) -> Result<(), Rejection> {
        if peer == self.organization {
            return Ok(());
        }
        for realms in self.list_received_realms().chunks(MAX_TRANSFERS_PER_REQUEST) {
            let digests = realms.iter().map(|(realm, tenures)| {
                (hash_tenures(*realm, &[]), TenureDigest::new(*realm, tenures))
            });
            let request = SourceRequest::Branches(digests.collect());
            let Some(SourceResponse::Branches(branches)) = self.call_source(peer, request).await?
            else {
                return Ok(());
            };
            let branches = HashMap::from_iter(branches);
            for (realm, tenures) in realms {
                if branches.get(realm).is_some_and(|it| !it.is_prefix_of(*realm, tenures)) {
                    self.add_denial(*realm, peer, tenures[tenures.len() - 1].0 - 1).await?;
                }
            }
        }
        Ok(())
    }

    /// Answers [`SourceRequest::Branches`]. A branch that this station has stopped is left out.
    pub(in crate::maintenance) fn list_other_branches(
        &self,
        realms: Vec<(Hash, TenureDigest)>,
    ) -> Vec<(RealmId, TenureDigest)> {
        let (governed, digests) = (&self.ledgers.governed, HashMap::from_iter(realms));
        let is_stopped = |realm: &RealmId| {
            let claims = self.get_opening(realm).map(|opening| opening.claims).unwrap_or_default();
            claims.iter().any(|claim| claim.is_denial() && !claim.is_dropped)
                || RealmMark::check_lost_transfer(governed, realm).is_err()
        };
        let find_branch = |realm: RealmId| {
            let digest = digests.get(&hash_tenures(realm, &[]))?;
            let tenures = self.list_received_tenures(&realm)?;
            (!digest.is_prefix_of(realm, &tenures) && !is_stopped(&realm))
                .then(|| (realm, TenureDigest::new(realm, &tenures)))
        };
        governed.list_heads().into_iter().filter_map(|head| find_branch(head.realm)).collect()
    }

    /// Lists the realms that this station governs since a transfer, with their tenures. Those that have
    /// taken a commit since an override are included.
    pub(super) fn list_received_realms(&self) -> Vec<(RealmId, Vec<Tenure>)> {
        let realms = self.ledgers.governed.list_heads().into_iter().map(|head| head.realm);
        realms.filter_map(|realm| Some((realm, self.list_received_tenures(&realm)?))).collect()
    }

    /// Returns the tenures of `realm`, if this station governs it since a transfer.
    fn list_received_tenures(&self, realm: &RealmId) -> Option<Vec<Tenure>> {
        let tenures = list_tenures(&self.ledgers.governed, realm);
        (tenures.len() > 1 && self.ledgers.governed.is_governed_by(realm, &self.organization))
            .then_some(tenures)
    }
}
