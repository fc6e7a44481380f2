//! A node's two ledgers, as one view for readers.

use std::sync::Arc;

use realmlog_protocol::{
    EvidenceId, EvidenceObject, Generation, Identity, OrganizationId, RealmId, RevocationSegment,
};

use crate::error::Result;
use crate::evidence_closure::{EvidenceReader, MAX_BATCH_REVOCATIONS, load_closure};
use crate::ledger::{BatchListener, Ledger};
use crate::realm::RealmHead;

/// The ledgers of one node. They share an evidence cache.
#[derive(Clone)]
pub struct Ledgers {
    /// The realms that this node's station governs.
    pub governed: Arc<Ledger>,
    /// Other stations' realms, and evidence learned from peers.
    pub mirror: Arc<Ledger>,
}

impl Ledgers {
    /// Returns the ledger with the higher head of `realm`, or the governed one on a tie, unless that has
    /// only a copy for a transfer.
    pub fn select_ledger(&self, realm: &RealmId) -> Option<&Arc<Ledger>> {
        self.find_highest_head(realm).map(|(ledger, _)| ledger)
    }

    /// Returns the higher head of `realm`.
    pub fn get_head(&self, realm: &RealmId) -> Option<RealmHead> {
        self.find_highest_head(realm).map(|(_, head)| head)
    }

    /// Returns the generation of the last succession in the longer log of `realm`.
    pub fn get_generation(&self, realm: &RealmId) -> Option<Generation> {
        loop {
            let ledger = self.select_ledger(realm)?;
            let generation = ledger.get_generation(realm);
            // A takeover or release can drop the selected copy meanwhile.
            if generation.is_some() || ledger.get_head(realm).is_some() {
                return generation;
            }
        }
    }

    /// Lists the higher head of every realm, in id order.
    pub fn list_heads(&self) -> Vec<RealmHead> {
        let mut heads = [self.governed.list_heads(), self.mirror.list_heads()].concat();
        heads.sort_by_key(|head| (head.realm, std::cmp::Reverse(head.number)));
        heads.dedup_by_key(|head| head.realm);
        heads
    }

    /// Combines [`Ledger::list_realms_of_person`], judging each realm at its higher head.
    pub fn list_realms_of_person(&self, identity: &Identity) -> Vec<RealmId> {
        let is_listed = |ledger: &Ledger, realm: &RealmId| ledger.has_member(realm, identity);
        self.merge_realm_lists(|ledger| ledger.list_realms_of_person(identity), is_listed)
    }

    /// Returns whether [`Self::list_realms_of_person`] includes `realm`.
    pub fn has_member(&self, realm: &RealmId, identity: &Identity) -> bool {
        self.judge_highest_head(realm, |ledger, realm| ledger.has_member(realm, identity))
    }

    /// Combines [`Ledger::list_realms_of_organization`].
    pub fn list_realms_of_organization(&self, organization: &OrganizationId) -> Vec<RealmId> {
        self.merge_realm_lists(
            |ledger| ledger.list_realms_of_organization(organization),
            |ledger, realm| ledger.get_last_visible_commit(realm, organization).is_some(),
        )
    }

    /// Returns whether either ledger stores the object `id`.
    pub fn has_evidence(&self, id: &EvidenceId) -> Result<bool> {
        let is_known =
            |ledger: &Ledger| ledger.shared.lock_content().stored_evidence.lock().refresh(id);
        Ok(is_known(&self.governed)
            || self.mirror.has_evidence(id)?
            || self.governed.has_evidence(id)?)
    }

    /// Returns those of `ids` that neither ledger stores, in order.
    pub fn list_missing_evidence(&self, ids: &[EvidenceId]) -> Result<Vec<EvidenceId>> {
        self.governed.list_missing_evidence(&self.mirror.list_missing_evidence(ids)?)
    }

    /// Reads the object `id` from either ledger.
    pub fn get_evidence(&self, id: &EvidenceId) -> Result<Option<EvidenceObject>> {
        match self.mirror.get_evidence(id)? {
            None => self.governed.get_evidence(id),
            found => Ok(found),
        }
    }

    /// Like [`Ledger::load_evidence`], from either ledger.
    pub fn load_evidence(&self, id: &EvidenceId) -> Result<bool> {
        load_closure(self.mirror.get_evidence_cache(), id, self, usize::MAX)
    }

    /// Like [`Self::load_evidence`], but also returns `false` if the cache lacks thousands of entries
    /// of a revocation log. It is for threads that unrelated events wait for.
    pub fn load_small_evidence(&self, id: &EvidenceId) -> Result<bool> {
        load_closure(self.mirror.get_evidence_cache(), id, self, MAX_BATCH_REVOCATIONS)
    }

    /// Adds `listener` to both ledgers.
    pub fn add_listener(&self, listener: BatchListener) {
        self.governed.add_listener(Arc::clone(&listener));
        self.mirror.add_listener(listener);
    }

    fn find_highest_head(&self, realm: &RealmId) -> Option<(&Arc<Ledger>, RealmHead)> {
        match (self.mirror.get_head(realm), self.governed.get_head(realm)) {
            (Some(mirrored), Some(governed))
                if mirrored.number > governed.number
                    || (mirrored.number == governed.number
                        && self.governed.has_incoming_copy(realm)) =>
            {
                Some((&self.mirror, mirrored))
            }
            (_, Some(governed)) => Some((&self.governed, governed)),
            (mirrored, None) => mirrored.map(|head| (&self.mirror, head)),
        }
    }

    fn judge_highest_head(
        &self,
        realm: &RealmId,
        predicate: impl Fn(&Ledger, &RealmId) -> bool,
    ) -> bool {
        while let Some(ledger) = self.select_ledger(realm) {
            if predicate(ledger, realm) {
                return true;
            }
            // A takeover or release can drop the selected copy meanwhile.
            if ledger.get_head(realm).is_some() {
                break;
            }
        }
        false
    }

    /// `is_listed` judges one realm as `list_realms` does. A realm's higher head can change ledgers
    /// between the two lists, so the one that is behind does not leave it to the other.
    fn merge_realm_lists(
        &self,
        list_realms: impl Fn(&Ledger) -> Vec<RealmId>,
        is_listed: impl Fn(&Ledger, &RealmId) -> bool,
    ) -> Vec<RealmId> {
        let mut realms = Vec::new();
        for (ledger, other) in [(&self.governed, &self.mirror), (&self.mirror, &self.governed)] {
            let is_kept = |id: &RealmId| {
                ledger.get_commit_count(id) >= other.get_commit_count(id)
                    || self.judge_highest_head(id, &is_listed)
            };
            realms.extend(list_realms(ledger).into_iter().filter(is_kept));
        }
        realms.sort_unstable();
        realms.dedup();
        realms
    }
}

impl EvidenceReader for Ledgers {
    fn read_object(&self, id: &EvidenceId) -> Result<Option<EvidenceObject>> {
        self.get_evidence(id)
    }

    fn read_revocation_block(&self, last_id: &EvidenceId) -> Result<Option<RevocationSegment>> {
        match self.mirror.read_revocation_block(last_id)? {
            None => self.governed.read_revocation_block(last_id),
            found => Ok(found),
        }
    }
}
