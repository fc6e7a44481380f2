//! Judges the entries of commits that a paused mirror reads without storing them.
//!
//! An entry can erase a body only if the stored state or a verified appointment gives its signer the
//! right, and no missed entry has ended that right. Any other body stays in the files until the realm catches up, and is not served.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use realmlog_core::{CheckError, Pending, RealmState, SignaturePolicy, VerifiedEntry, Verifier};
use realmlog_ledger::{LedgerHistory, RealmHead, ScannedView};
use realmlog_protocol::{
    Action, CircleId, Commit, Entry, Event, Identity, MessageReference, OrganizationId, RealmId,
    RecordKey, Role,
};
use realmlog_transport::Link;

use super::closed_realms::list_evidence_ids;
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::wire::{CommitReference, EvidenceRequest};

/// The most roles that the scanned commits of one realm can grant at a time.
const MAX_APPOINTMENT_COUNT: usize = 4_096;

/// What the scanned commits have changed of the stored state.
#[derive(Clone, Default)]
pub(super) struct MissedChanges {
    replaced_records: HashSet<(CircleId, RecordKey)>,
    /// The lowest role that a member has had since the stored head. `None` after a removal.
    lowest_roles: HashMap<(CircleId, Identity), Option<Role>>,
    removed_organizations: HashSet<OrganizationId>,
    /// The roles that verified entries have granted, and that no later entry has ended.
    appointments: HashMap<(CircleId, Identity), Role>,
    /// The members whose circles, or whose roles or limits in them, have changed.
    changed_members: HashSet<Identity>,
    /// The latest role in the root circle. `None` after a removal.
    root_roles: HashMap<Identity, Option<Role>>,
    is_closed: bool,
    rules_version: Option<u32>,
    /// The number of transfers, and the first commit after the last one.
    transfers: Option<(u32, u64)>,
}

impl MissedChanges {
    pub fn is_replaced(&self, circle: CircleId, key: RecordKey) -> bool {
        self.replaced_records.contains(&(circle, key))
    }

    /// Returns these changes, which end at `head`, as they concern `member`.
    pub fn build_view(&self, head: RealmHead, member: &Identity) -> ScannedView {
        let root_role = self.root_roles.get(member).copied();
        ScannedView {
            head,
            is_removed: root_role == Some(None),
            role: root_role.flatten(),
            has_changed_circles: self.changed_members.contains(member),
            is_closed: self.is_closed,
            rules_version: self.rules_version,
            transfers: self.transfers,
        }
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub fn record_transfer(&mut self, number: u64) {
        self.transfers = Some((self.transfers.map_or(0, |(count, _)| count) + 1, number + 1));
    }

    /// Notes what `event` changes of the views of the stored members. Like the head, it rests on the
    /// station's certificate.
    fn record_view_changes(&mut self, state: &RealmState, event: &Event, signer: Option<Identity>) {
        let root = state.get_realm().get_root_circle();
        let list_members = || {
            let circle = state.get_circle(&event.circle).or(state.get_circle(&root));
            circle.into_iter().flat_map(|circle| circle.members.keys().copied())
        };
        let (members, role): (Vec<_>, _) = match event.action {
            Action::MemberAdd { member, role } | Action::MemberSetRole { member, role } => {
                (vec![member], Some(Some(role)))
            }
            Action::MemberRemove { member } => (vec![member], Some(None)),
            Action::OrganizationRemove { organization } => {
                (list_members().filter(|it| it.organization == organization).collect(), Some(None))
            }
            Action::MemberLeave if signer.is_some() => (Vec::from_iter(signer), Some(None)),
            Action::CircleCreate if signer.is_some() => (Vec::from_iter(signer), None),
            Action::MemberLeave | Action::CircleCreate | Action::CircleSetMaxHold { .. } => {
                (list_members().collect(), None)
            }
            Action::RealmClose => return self.is_closed = true,
            Action::RealmUpgrade { rules_version } => {
                return self.rules_version = Some(rules_version);
            }
            _ => return,
        };
        for member in members.into_iter().filter(|it| state.get_membership(&root, it).is_some()) {
            self.changed_members.insert(member);
            self.root_roles.extend(role.filter(|_| event.circle == root).map(|it| (member, it)));
        }
    }

    /// Does not consider the ancestors of `circle`.
    fn is_removed(&self, circle: CircleId, member: &Identity) -> bool {
        self.removed_organizations.contains(&member.organization)
            || self.lowest_roles.get(&(circle, *member)) == Some(&None)
    }

    fn has_appointed_role(&self, state: &RealmState, event: &Event, signer: Identity) -> bool {
        self.appointments.get(&(event.circle, signer))
            >= Some(&state.get_required_role(event, &signer))
    }

    /// A removal from any circle ends all appointments of its member.
    fn end_appointments(&mut self, event: &Event, signer: Option<Identity>) {
        let appointments = &mut self.appointments;
        match event.action {
            Action::MemberSetRole { member, .. } => {
                _ = appointments.remove(&(event.circle, member))
            }
            Action::MemberRemove { member } => appointments.retain(|(_, it), _| *it != member),
            Action::MemberLeave => {
                appointments.retain(|(_, it), _| signer.is_some_and(|signer| signer != *it))
            }
            Action::OrganizationRemove { organization } => {
                appointments.retain(|(_, it), _| it.organization != organization)
            }
            _ => {}
        }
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

    /// Notes the rights that `event` ends, and the views that it changes. It needs no verification, since that only keeps bodies.
    fn record_changes(&mut self, state: &RealmState, event: &Event, signer: Option<Identity>) {
        self.record_view_changes(state, event, signer);
        self.end_appointments(event, signer);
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
    /// Returns the entries of `commits` that can redact, replace or change something that is stored.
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
            Action::MemberAdd { member, role } => {
                role >= Role::Admin
                    || state.get_membership(&realm.get_root_circle(), &member).is_some()
            }
            Action::MessageRedact(_)
            | Action::MemberSetRole { .. }
            | Action::CircleCreate
            | Action::CircleSetMaxHold { .. }
            | Action::RealmUpgrade { .. }
            | Action::RealmClose => true,
            ref action => action.is_removal(),
        };
        let entries = commits.into_iter().flat_map(|Commit { entries, timestamp, .. }| {
            entries
                .into_iter()
                .filter(move |it| it.event.not_after.is_none_or(|end| timestamp <= end))
        });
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
                    mirror
                        .read_partial_state(realm, |it| changes.record_changes(it, event, signer));
                    last_error = Some(unverified.error);
                    continue;
                }
            };
            let (event, signer) = (entry.get_event(), entry.get_bundle().get_identity());
            let judge = |changes: &MissedChanges| {
                let check = |state: &RealmState, history: &LedgerHistory| {
                    let is_appointed = changes.has_appointed_role(state, event, signer);
                    let verdict = state.check_later_entry(&entry, is_appointed, history);
                    verdict.map(|()| is_appointed || changes.has_kept_role(state, &entry))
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
            mirror
                .read_partial_state(realm, |it| changes.record_changes(it, event, Some(signer)))
                .ok_or(FederationError::Unavailable)?;
            match (verdict, &event.action) {
                (
                    Ok(true),
                    Action::MemberAdd { member, role } | Action::MemberSetRole { member, role },
                ) if changes.appointments.len() < MAX_APPOINTMENT_COUNT => {
                    changes.appointments.insert((event.circle, *member), *role);
                }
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
