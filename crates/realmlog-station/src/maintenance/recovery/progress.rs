//! What only the leader knows of a recovery, and the status that it reports. No choice of a history
//! depends on it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use foldhash::HashMap;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use realmlog_protocol::{KeyEpoch, OrganizationId, RealmId, Rejection, Timestamp};
use realmlog_transport::NodeId;
use tokio::sync::{OwnedMutexGuard, watch};

use super::decision::Action;
use super::partial_reports::RealmFailures;
use super::realms::Step;
use crate::errors::convert_ledger_error;
use crate::machine::{Claim, Opening, RealmPhase, read_last_recovery};
use crate::node::Node;
use crate::{ClosedRealm, ClosedRealmState, RecoveryStatus, Station};

type RealmLock = tokio::sync::Mutex<()>;

#[derive(Default)]
pub(crate) struct RecoveryTasks {
    progress: Mutex<Progress>,
    /// Held while a realm's claims, mirror or governed log change.
    realm_locks: Mutex<HashMap<RealmId, Weak<RealmLock>>>,
    /// Held while steps are selected, and while the station begins to sign.
    pub(super) planning_lock: tokio::sync::Mutex<()>,
    /// The realms whose action is [`Action::Fetch`].
    pub(super) missing_realms: watch::Sender<BTreeSet<RealmId>>,
}

/// Of the recovery under `key_epoch`.
#[derive(Default)]
pub(super) struct Progress {
    key_epoch: Option<KeyEpoch>,
    /// The nodes whose claims are replicated, unless their last report has failed.
    pub answered_nodes: BTreeSet<NodeId>,
    /// For each node whose last report has run to its end, the realms that have failed in it.
    pub report_failures: BTreeMap<NodeId, RealmFailures>,
    pub steps: BTreeMap<RealmId, Step>,
    pub lost_revocation_count: u64,
}

impl RecoveryTasks {
    fn get_realm_lock(&self, realm: RealmId) -> Arc<RealmLock> {
        let locks = &mut *self.realm_locks.lock();
        if locks.len() == locks.capacity() {
            locks.retain(|_, lock| lock.strong_count() > 0);
        }
        let lock = locks.get(&realm).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(realm, Arc::downgrade(&lock));
        lock
    }

    pub(super) async fn lock_realm(&self, realm: RealmId) -> OwnedMutexGuard<()> {
        self.get_realm_lock(realm).lock_owned().await
    }

    pub(super) fn try_lock_realm(&self, realm: RealmId) -> Option<OwnedMutexGuard<()>> {
        self.get_realm_lock(realm).try_lock_owned().ok()
    }
}

impl Station {
    /// Returns the key epoch and the time at which a recovery last let the station sign again.
    pub fn read_last_recovery(&self) -> Result<Option<(KeyEpoch, Timestamp)>, Rejection> {
        read_last_recovery(&self.node.ledgers.governed).map_err(convert_ledger_error)
    }

    /// Returns `None` if `realm` has no opening, and otherwise whether its claims are unsettled.
    pub fn is_collecting_claims(&self, realm: &RealmId) -> Option<bool> {
        self.node.shared_state.mode.borrow().has_openings.then_some(())?;
        Some(self.node.read_state().openings.realms.get(realm)?.phase == RealmPhase::Collecting)
    }
}

impl Node {
    pub(super) fn lock_progress(&self) -> MappedMutexGuard<'_, Progress> {
        let key_epoch = self.shared_state.mode.borrow().key_epoch;
        MutexGuard::map(self.maintenance.recovery.progress.lock(), |progress| {
            if progress.key_epoch != key_epoch {
                *progress = Progress { key_epoch, ..Progress::default() };
            }
            progress
        })
    }

    pub(super) fn publish_steps(&self, steps: BTreeMap<RealmId, Step>) {
        let missing = steps.iter().filter(|(_, step)| matches!(step.action, Action::Fetch(_)));
        let missing = BTreeSet::from_iter(missing.map(|(realm, _)| *realm));
        let replace_realms =
            |realms: &mut BTreeSet<_>| std::mem::replace(realms, missing) != *realms;
        self.maintenance.recovery.missing_realms.send_if_modified(replace_realms);
        self.lock_progress().steps = steps;
    }

    /// Lists, in id order, the realms whose opening satisfies `is_selected`.
    pub(super) fn list_openings(&self, is_selected: impl Fn(&Opening) -> bool) -> Vec<RealmId> {
        let state = self.read_state();
        let openings = state.openings.realms.iter().filter(|(_, opening)| is_selected(opening));
        openings.map(|(realm, _)| *realm).collect()
    }

    /// Lists, in id order, the realms that serve no reads because of their opening.
    pub fn list_closed_realms(&self) -> Vec<RealmId> {
        self.list_openings(Opening::is_closed)
    }

    pub fn describe_closed_realms(&self) -> Vec<ClosedRealm> {
        let realms = self.list_closed_realms();
        let has_all_reports = !realms.is_empty() && self.has_all_reports();
        let describe_realm = |realm: RealmId| {
            let revision = self.read_state().openings.realms.get(&realm).map(|it| it.revision);
            let step = self.lock_progress().steps.get(&realm).cloned();
            let step = step.filter(|step| Some(step.revision) == revision);
            let (state, reason) = match step.map(|step| (step.action, step.failure)) {
                Some((Action::AwaitSources, _)) if !has_all_reports => {
                    match self.describe_unsent_head(&realm) {
                        Some(reason) => (ClosedRealmState::MissingCommits, reason),
                        None => (
                            ClosedRealmState::AwaitingSources,
                            "a source that has not reported may hold later commits or a revocation"
                                .to_owned(),
                        ),
                    }
                }
                Some((Action::Fetch(claim), _)) => (
                    ClosedRealmState::MissingCommits,
                    format!(
                        "no node has sent the lost commits through {}; {}",
                        self.describe_claim(&claim),
                        self.describe_override(&realm)
                    ),
                ),
                Some((Action::Stop(claim, _), _)) if claim.is_denial() => (
                    ClosedRealmState::Stopped,
                    format!(
                        "station {} has continued it without the transfer in commit {}; restore a backup from before that transfer to follow it. Only if that station lies: {}",
                        self.format_holders(&claim),
                        claim.commit.number,
                        self.describe_override(&realm)
                    ),
                ),
                Some((Action::Stop(claim, commit_count), _)) => (
                    ClosedRealmState::Stopped,
                    format!(
                        "its log of {commit_count} commits conflicts with {}; {}",
                        self.describe_claim(&claim),
                        self.describe_override(&realm)
                    ),
                ),
                Some((_, Some(failure))) => (ClosedRealmState::Failing, failure.message),
                _ => (ClosedRealmState::Importing, "the leader has yet to import it".to_owned()),
            };
            ClosedRealm { realm, state, reason }
        };
        realms.into_iter().map(describe_realm).collect()
    }

    pub(super) fn format_organization(&self, id: &OrganizationId) -> String {
        let record = self.transport.directory().get_organization(id);
        record.and_then(|record| record.name.clone()).unwrap_or_else(|| id.to_string())
    }

    fn format_holders(&self, claim: &Claim) -> String {
        Vec::from_iter(claim.holders.iter().map(|id| self.format_organization(id))).join(", ")
    }

    fn describe_claim(&self, claim: &Claim) -> String {
        let Claim { commit, key_epoch, .. } = claim;
        let text = format!("commit {} ({}) of key epoch {key_epoch}", commit.number, commit.hash);
        match self.format_holders(claim) {
            names if names.is_empty() => text,
            names => format!("{text}, reported by {names}"),
        }
    }

    pub(super) fn describe_override(&self, realm: &RealmId) -> String {
        let counts = self.list_keepable_counts(realm).unwrap_or_default();
        format!("`station recover --reopen {realm}@COUNT` keeps one of {counts:?} commits")
    }

    /// Returns `None` unless the station is recovering.
    pub fn get_recovery_status(&self) -> Option<RecoveryStatus> {
        let unreported_organizations = self.list_unreported_organizations()?;
        let lost_revocation_count = self.lock_progress().lost_revocation_count;
        Some(RecoveryStatus {
            unreported_organizations,
            is_member_list_awaited: self.is_member_list_awaited(),
            archive: self.get_adoption_status(),
            body_search_error: self.maintenance.archive_gaps.get_error(),
            is_disk_full: self.ledgers.governed.get_disk_budget().is_room_awaited(),
            absent_nodes: self.list_absent_nodes(),
            closed_realms: self.list_closed_realms(),
            lost_revocation_count,
        })
    }
}
