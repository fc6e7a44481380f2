//! Sorts the entries of one proposal into the inputs of commits. This needs no state, so it runs on
//! the thread that has the entries in its cache, and not on the one that applies them.

use foldhash::{HashMap, HashMapExt, HashSet};
use realmlog_core::VerifiedEntry;
use realmlog_crypto::prefetch_value;
use realmlog_ledger::CommitInput;
use realmlog_protocol::{Action, EvidenceId, RealmId};

use super::{EntryWithBody, list_entry_evidence};

/// The CPU prefetches the rest of a longer group by itself.
const MAX_PREFETCHED_GROUP_ENTRIES: usize = 8;

/// One group per realm, or more after a final action. A realm's groups are in order.
#[derive(Default)]
pub(crate) struct GroupedEntries {
    pub(super) groups: Vec<CommitInput>,
    /// One for each entry, in the order of the proposal.
    pub(super) members: Vec<GroupMember>,
    /// The evidence that the entries name, each id once.
    pub(super) evidence_ids: Vec<EvidenceId>,
}

#[derive(Clone, Copy)]
pub(super) struct GroupMember {
    pub group_index: usize,
    entry_index: usize,
    /// The `rules_version` with which the entry creates or upgrades its realm.
    pub rules_version: Option<u32>,
    pub is_redaction: bool,
    /// Whether the action is `member.set_role` or `member.remove`.
    pub is_role_change: bool,
    /// Whether the action is `member.leave`.
    pub is_departure: bool,
    pub has_fence_key: bool,
}

impl GroupedEntries {
    pub fn new(entries: Vec<EntryWithBody>) -> Self {
        let mut group_lengths = Vec::<(RealmId, usize)>::with_capacity(entries.len());
        let mut open_groups = HashMap::<RealmId, usize>::with_capacity(entries.len());
        let assign_group = |(entry, _): &EntryWithBody| {
            let event = entry.get_event();
            let realm = event.get_target_realm(entry.get_event_id());
            let group_index = *open_groups.entry(realm).or_insert_with(|| {
                group_lengths.push((realm, 0));
                group_lengths.len() - 1
            });
            if event.action.is_final() {
                open_groups.remove(&realm);
            }
            let entry_index = group_lengths[group_index].1;
            group_lengths[group_index].1 += 1;
            let rules_version = match &event.action {
                Action::RealmCreate(genesis) => Some(genesis.rules_version),
                Action::RealmUpgrade { rules_version } => Some(*rules_version),
                _ => None,
            };
            let is_redaction = matches!(event.action, Action::MessageRedact(_));
            let is_role_change =
                matches!(event.action, Action::MemberSetRole { .. } | Action::MemberRemove { .. });
            let is_departure = matches!(event.action, Action::MemberLeave);
            let has_fence_key = event.get_fence_key().is_some();
            GroupMember {
                group_index,
                entry_index,
                rules_version,
                is_redaction,
                is_role_change,
                is_departure,
                has_fence_key,
            }
        };
        let members: Vec<_> = entries.iter().map(assign_group).collect();
        let ids = list_entry_evidence(entries.iter().map(|(entry, _)| entry.get_entry()));
        let create_group = |(realm, length)| CommitInput {
            realm,
            handoff: None,
            entries: Vec::with_capacity(length),
            bodies: Vec::with_capacity(length),
        };
        let mut groups: Vec<_> = group_lengths.into_iter().map(create_group).collect();
        for ((entry, body), member) in entries.into_iter().zip(&members) {
            groups[member.group_index].entries.push(entry);
            groups[member.group_index].bodies.push(body);
        }
        Self { groups, members, evidence_ids: HashSet::from_iter(ids).into_iter().collect() }
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    /// Returns the realm and the entry of `member`.
    pub(super) fn get_entry(&self, member: &GroupMember) -> (&RealmId, &VerifiedEntry) {
        let group = &self.groups[member.group_index];
        (&group.realm, &group.entries[member.entry_index])
    }

    /// Speeds up [`Self::get_entry`] on another thread than the one that made the groups.
    pub(super) fn prefetch_entries(&self) {
        for CommitInput { entries, .. } in &self.groups {
            prefetch_value(&entries[..entries.len().min(MAX_PREFETCHED_GROUP_ENTRIES)]);
        }
    }

    /// Groups the entries whose index in the proposal satisfies `is_included`, as if the others had
    /// not been proposed.
    pub(super) fn select_entries(self, is_included: impl Fn(usize) -> bool) -> Self {
        let open_group = |group: CommitInput| group.entries.into_iter().zip(group.bodies);
        let mut groups: Vec<_> = self.groups.into_iter().map(open_group).collect();
        let take_entry = |(index, member): (usize, &GroupMember)| {
            groups[member.group_index].next().filter(|_| is_included(index))
        };
        Self::new(self.members.iter().enumerate().filter_map(take_entry).collect())
    }
}

#[cfg(test)]
mod tests {
    use realmlog_core::testing::{TestOrganization, TestRealm};
    use realmlog_core::{SignaturePolicy, Verifier};
    use realmlog_protocol::Signable;

    use super::*;

    #[test]
    fn a_final_action_ends_its_group_unless_it_is_excluded() {
        let evidence = Default::default();
        let mut organization = TestOrganization::new(0, &evidence);
        let owner = organization.add_person();
        let mut realm = TestRealm::create(&organization, &owner, &organization);
        let circle = realm.get_root_circle();
        let events =
            [Action::MessagePost, Action::RealmUpgrade { rules_version: 2 }, Action::MessagePost]
                .map(|action| realm.build_event(&owner, circle, action).sign(&owner.key));
        let results = Verifier::new(&evidence, SignaturePolicy::Verify)
            .verify_entries(organization.admit_events(events.to_vec()));
        let list_events = |grouped: &GroupedEntries| {
            let describe = |member: &GroupMember| {
                (member.group_index, grouped.get_entry(member).1.get_event().clone())
            };
            Vec::from_iter(grouped.members.iter().map(describe))
        };
        let entries = results.into_iter().map(|result| (result.unwrap(), None));
        let grouped = GroupedEntries::new(entries.collect());
        let [first, upgrade, last] = events;
        assert_eq!(list_events(&grouped), [(0, first.clone()), (0, upgrade), (1, last.clone())]);
        let selected = grouped.select_entries(|index| index != 1);
        assert_eq!(list_events(&selected), [(0, first), (0, last)]);
    }
}
