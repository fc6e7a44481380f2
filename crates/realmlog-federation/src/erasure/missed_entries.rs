//! Judges the entries of commits that a paused mirror reads without storing them.
//!
//! An entry can erase a body only if the stored state gives its signer the right, and no missed entry has
//! ended that right. Any other body stays in the files until the realm catches up, and is not served.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use realmlog_core::{CheckError, Pending, RealmState, SignaturePolicy, VerifiedEntry, Verifier};
use realmlog_ledger::LedgerHistory;
use realmlog_protocol::{
    Action, CircleId, Commit, Entry, Event, Identity, MessageReference, OrganizationId, RealmId,
    RecordKey, Role,
};
use realmlog_transport::Link;

use super::closed_realms::list_evidence_ids;
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::wire::{CommitReference, EvidenceRequest};

/// What the scanned commits have ended of the stored state, which bounds its size.
#[derive(Clone, Default)]
pub(super) struct MissedChanges {
    replaced_records: HashSet<(CircleId, RecordKey)>,
    /// The lowest role that a member has had since the stored head. `None` after a removal.
    lowest_roles: HashMap<(CircleId, Identity), Option<Role>>,
    removed_organizations: HashSet<OrganizationId>,
}

impl MissedChanges {
    pub fn is_replaced(&self, circle: CircleId, key: RecordKey) -> bool {
        self.replaced_records.contains(&(circle, key))
    }

    /// Does not consider the ancestors of `circle`.
    pub fn is_removed(&self, circle: CircleId, member: &Identity) -> bool {
        self.removed_organizations.contains(&member.organization)
            || self.lowest_roles.get(&(circle, *member)) == Some(&None)
    }

    /// Returns whether the signer of `entry` has kept the role that it needs.
    fn has_kept_role(&self, state: &RealmState, entry: &VerifiedEntry) -> bool {
        let (event, signer) = (entry.get_event(), entry.get_bundle().get_identity());
        let get_parent = |circle: &CircleId| state.get_circle(circle)?.parent;
        let mut lineage = std::iter::successors(Some(event.circle), get_parent);
        let lowest_role = self.lowest_roles.get(&(event.circle, signer));
        !lineage.any(|circle| self.is_removed(circle, &signer))
            && lowest_role.is_none_or(|role| *role >= Some(state.get_required_role(event, &signer)))
    }

    /// Notes the rights that `event` ends. It needs no verification, since that only keeps bodies.
    fn record_lost_rights(&mut self, state: &RealmState, event: &Event, signer: Option<Identity>) {
        let (member, role) = match event.action {
            Action::MemberSetRole { member, role } => (Some(member), Some(role)),
            Action::MemberRemove { member } => (Some(member), None),
            Action::MemberLeave => (signer, None),
            Action::OrganizationRemove { organization } => {
                if state.has_organization_in_circle(&organization, &event.circle) {
                    self.removed_organizations.insert(organization);
                }
                return;
            }
            _ => return,
        };
        if let Some(member) = member.filter(|it| state.get_membership(&event.circle, it).is_some())
        {
            let lowest_role = self.lowest_roles.entry((event.circle, member)).or_insert(role);
            *lowest_role = role.min(*lowest_role);
        }
    }
}

fn is_record_write(event: &Event) -> bool {
    matches!(event.action, Action::RecordPut { .. } | Action::RecordDelete { .. })
}

impl Context {
    /// Returns the entries of `commits` that can redact, replace or end something that is stored.
    /// Record writes are among them only with `uses_records`, which loads the whole state. Blocks.
    pub(super) fn select_missed_entries(
        &self,
        realm: &RealmId,
        commits: Vec<Commit>,
        changes: &MissedChanges,
        uses_records: bool,
    ) -> Result<Vec<Entry>> {
        let is_relevant = |state: &RealmState, event: &Event| match event.action {
            Action::RecordPut { key, .. } | Action::RecordDelete { key, .. } => {
                state.get_record(event.circle, key).is_some()
                    && !changes.is_replaced(event.circle, key)
            }
            Action::MessageRedact(_) | Action::MemberSetRole { .. } => true,
            ref action => action.is_removal(),
        };
        let entries = commits.into_iter().flat_map(|commit| commit.entries);
        let select = |state: &RealmState, _: &LedgerHistory| {
            Vec::from_iter(entries.filter(|Entry { event, .. }| {
                (uses_records || !is_record_write(event)) && is_relevant(state, event)
            }))
        };
        let mirror = &self.ledgers.mirror;
        Ok(match uses_records {
            true => mirror.read_state_with_history(realm, select),
            false => mirror.read_partial_state_with_history(realm, select),
        }?)
    }

    /// Fetches the evidence of `entries` as far as its quota allows. Fails if a repetition can get more.
    pub(super) async fn resolve_missed_evidence(
        self: &Arc<Self>,
        link: Link,
        realm: RealmId,
        entries: &[Entry],
    ) -> Result<()> {
        let named_by = Some(CommitReference { realm, number: 0 });
        let ids = HashSet::from_iter(entries.iter().flat_map(list_evidence_ids));
        let requests = ids.into_iter().map(|id| EvidenceRequest::new(id, named_by)).collect();
        match self.resolve_evidence(requests, &[], &[link], None).await {
            Ok(_) | Err(FederationError::EvidenceQuotaExceeded { .. }) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Adds `entries` to `changes`, and returns the targets of their valid redactions. Blocks.
    pub(super) fn judge_missed_entries(
        &self,
        realm: &RealmId,
        entries: Vec<Entry>,
        changes: &mut Arc<MissedChanges>,
    ) -> Result<Vec<(CircleId, MessageReference)>> {
        let (mirror, mut redactions, mut last_error) = (&self.ledgers.mirror, Vec::new(), None);
        for id in HashSet::from_iter(entries.iter().flat_map(list_evidence_ids)) {
            self.load_local_evidence(&id)?;
        }
        let verifier = Verifier::new(&self.evidence_cache, SignaturePolicy::Verify);
        for result in verifier.verify_entries(entries) {
            let changes = Arc::make_mut(changes);
            let entry = match result {
                Ok(entry) => entry,
                Err(unverified) => {
                    let event = &unverified.input.event;
                    let bundle = self.evidence_cache.get_bundle(&event.evidence_id).ok();
                    let signer = bundle.map(|bundle| bundle.get_identity());
                    mirror.read_partial_state(realm, |it| {
                        changes.record_lost_rights(it, event, signer)
                    });
                    last_error = Some(unverified.error);
                    continue;
                }
            };
            let (event, signer) = (entry.get_event(), entry.get_bundle().get_identity());
            let judge = |changes: &mut MissedChanges| {
                let check = |state: &RealmState, history: &LedgerHistory| {
                    changes.record_lost_rights(state, event, Some(signer));
                    let verdict = state.check_later_entry(&entry, history);
                    verdict.map(|()| changes.has_kept_role(state, &entry))
                };
                match is_record_write(event) {
                    true => mirror.read_state_with_history(realm, check),
                    false => mirror.read_partial_state_with_history(realm, check),
                }
            };
            let mut verdict = judge(changes)?;
            if let Err(CheckError::Pending(Pending::MissingEvidence(id))) = &verdict
                && self.load_local_evidence(id)?
            {
                verdict = judge(changes)?;
            }
            match (verdict, &event.action) {
                (Ok(true), Action::MessageRedact(message)) => {
                    redactions.push((event.circle, *message))
                }
                (Ok(true), Action::RecordPut { key, .. } | Action::RecordDelete { key, .. }) => {
                    changes.replaced_records.insert((event.circle, *key));
                }
                (Err(error), Action::MessageRedact(_)) => last_error = Some(error),
                _ => {}
            }
        }
        if let Some(error) = last_error {
            tracing::warn!(%realm, %error, "cannot verify a missed entry, so it erases no body");
        }
        Ok(redactions)
    }
}
