//! The histories that sources keep offering and that this node refuses because of their keys.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use realmlog_ledger::{Ledgers, TransferCommit};
use realmlog_protocol::{OrganizationId, RealmId};

use crate::RefusedHistory;
use crate::error::FederationError;

/// A source whose claim has failed lists its heads again within 6 s.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(60);
const MAX_REFUSALS_PER_SOURCE: usize = 256;

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "a retired key or a conflicting lineage certified the transfer in commit {}, and organization \
     {} has not confirmed it; if it is genuine, its operator runs `realmlog station confirm-transfer`, \
     or you add {} to federation.confirmed_transfers",
    .transfer.number, .transfer.former_station, .transfer.hash
)]
pub struct Refusal {
    pub(super) transfer: TransferCommit,
}

type RefusalsByRealm = BTreeMap<RealmId, (Refusal, Instant)>;

#[derive(Default)]
pub(crate) struct Refusals(Mutex<BTreeMap<OrganizationId, RefusalsByRealm>>);

impl Refusals {
    pub(super) fn get_refusal(&self, source: &OrganizationId, realm: &RealmId) -> Option<Refusal> {
        let (refusal, time) = *self.0.lock().get(source)?.get(realm)?;
        (time.elapsed() < REFUSAL_LIFETIME).then_some(refusal)
    }

    /// Keeps the refusal in `error`, which ended a pull from `source`.
    pub(super) fn record_error(
        &self,
        source: OrganizationId,
        realm: RealmId,
        error: &FederationError,
    ) {
        let FederationError::HistoryRefused(refusal) = error else { return };
        let mut all = self.0.lock();
        let refusals = all.entry(source).or_default();
        refusals.retain(|other, (_, time)| *other != realm && time.elapsed() < REFUSAL_LIFETIME);
        if refusals.len() < MAX_REFUSALS_PER_SOURCE {
            refusals.insert(realm, (*refusal, Instant::now()));
        }
    }

    /// Forgets that `transfer` was unconfirmed.
    pub(super) fn forget_transfer(&self, transfer: &TransferCommit) {
        for refusals in self.0.lock().values_mut() {
            refusals.retain(|_, (refusal, _)| refusal.transfer != *transfer);
        }
    }

    /// Omits the transfers that `ledgers` have got since, as from a recovery.
    pub fn list_refusals(&self, ledgers: &Ledgers) -> Vec<RefusedHistory> {
        let is_applied = |transfer: &TransferCommit| {
            let applied =
                ledgers.list_transfers(&transfer.realm, transfer.number..=transfer.number);
            applied.is_ok_and(|applied| applied.contains(transfer))
        };
        let (all, mut listed) = (self.0.lock().clone(), Vec::new());
        for (&source, refusals) in &all {
            for (&realm, (refusal, time)) in refusals {
                if time.elapsed() < REFUSAL_LIFETIME && !is_applied(&refusal.transfer) {
                    listed.push(RefusedHistory { realm, source, reason: refusal.to_string() });
                }
            }
        }
        listed
    }
}
