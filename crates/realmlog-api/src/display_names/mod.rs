//! The names that persons share with a realm.
//!
//! A reader can commit nothing, so names are not in the realm's log. A person's organization stores
//! their name and sends it to the realm's other organizations, which accept it only from there.
//!
//! Each change is in two logs of annotations. That of the person in the realm serves reads, whose cost
//! therefore does not depend on what else an organization has sent. That of the organization counts
//! toward its quota, and the own one drives the delivery.

mod delivery;

use std::cmp::Reverse;
use std::collections::hash_map::Entry;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use realmlog_client::{Author, MAX_NAME_BYTES, is_valid_person_name};
use realmlog_protocol::{Identity, OrganizationId, PersonId, RealmId, Timestamp, require};
use serde::{Deserialize, Serialize};

pub use self::delivery::DisplayNameSender;
pub(crate) use self::delivery::deliver_display_names;
use crate::ApiState;
use crate::annotations::AnnotationKey;
use crate::error::Result;

const MAX_CHANGES_PER_MEMBER: u32 = 100;
const MAX_CHANGES_PER_ORGANIZATION: usize = 100_000;
/// The two annotations of the largest change, with their index entries.
const STORED_BYTES_PER_CHANGE: u64 = 2 << 10;
/// The changes of another organization may fill this fraction of the disk budget.
const PEER_BUDGET_DIVISOR: u64 = 16;

/// A stored record, and an item of a peer's request.
#[derive(Clone, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
struct NameChange {
    realm: RealmId,
    person: PersonId,
    /// The highest counts. It is a time, so it also grows after a restore from a backup.
    version: Timestamp,
    /// Empty for a removal.
    text: String,
}

impl NameChange {
    /// The text decides between concurrent changes, so that all organizations keep the same one.
    fn is_newer_than(&self, other: &Self) -> bool {
        (self.version, &self.text) > (other.version, &other.text)
    }
}

impl ApiState {
    /// Names `authors`, who appear in `realm`.
    pub(crate) fn add_display_names<'a>(
        &self,
        realm: RealmId,
        authors: impl IntoIterator<Item = &'a mut Author>,
    ) -> Result<()> {
        let mut names = HashMap::default();
        for author in authors {
            let identity = author.get_identity();
            let name = match names.entry(identity) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(self.read_display_name(realm, identity)?),
            };
            author.display_name.clone_from(name);
        }
        Ok(())
    }

    pub(crate) fn read_display_name(
        &self,
        realm: RealmId,
        member: Identity,
    ) -> Result<Option<String>> {
        self.select_display_name(realm, member, true)
    }

    /// Returns the name that a recovery has restored, and that `member` has not confirmed.
    pub(crate) fn read_unconfirmed_display_name(
        &self,
        realm: RealmId,
        member: Identity,
    ) -> Result<Option<String>> {
        self.select_display_name(realm, member, false)
    }

    fn select_display_name(
        &self,
        realm: RealmId,
        member: Identity,
        is_confirmed: bool,
    ) -> Result<Option<String>> {
        let (_, Some(change)) = self.read_last_change(realm, member)? else { return Ok(None) };
        let is_foreign = member.organization != self.organization;
        let is_selected = (is_foreign || self.is_name_confirmed(&change)?) == is_confirmed;
        Ok(Some(change.text).filter(|text| is_selected && !text.is_empty()))
    }

    /// Returns `false` if a recovery may have lost the successor of `change`, which is of an own person.
    fn is_name_confirmed(&self, change: &NameChange) -> Result<bool> {
        let recovery = self.find_unconfirmed_recovery(change.person)?;
        Ok(change.text.is_empty()
            || recovery.is_none_or(|recovery| change.version >= recovery.time))
    }

    pub(crate) fn count_name_changes(&self, realm: RealmId, member: Identity) -> Result<u32> {
        Ok(self.read_last_change(realm, member)?.0)
    }

    /// Stores the name of `member`, of this organization, in `realm`. An empty `text` removes it.
    /// Call it after a read barrier whose time is `time`. Any change after the first
    /// `known_change_count` supersedes this one.
    pub(crate) async fn store_display_name(
        &self,
        realm: RealmId,
        member: Identity,
        text: String,
        time: Timestamp,
        known_change_count: Option<u32>,
    ) -> Result<()> {
        let (change_count, current) = self.read_last_change(realm, member)?;
        // Other organizations can hold a change that the last recovery has lost.
        let recovery_time = self.read_last_recovery()?.map_or(0, |recovery| recovery.time);
        if known_change_count.is_some_and(|count| change_count > count)
            || current
                .as_ref()
                .is_some_and(|change| change.text == text && change.version >= recovery_time)
        {
            return Ok(());
        }
        require!(
            change_count < MAX_CHANGES_PER_MEMBER || text.is_empty(),
            LimitExceeded,
            "a person can change their display name in a realm {MAX_CHANGES_PER_MEMBER} times"
        );
        let version = current.map_or(time, |change| time.max(change.version + 1));
        let change = NameChange { realm, person: member.person, version, text };
        self.store_name_changes(member.organization, vec![change]).await
    }

    /// Returns once this node has each of `changes`, which are of the persons of `organization`, or a later version.
    async fn store_name_changes(
        &self,
        organization: OrganizationId,
        mut changes: Vec<NameChange>,
    ) -> Result<()> {
        require!(
            changes
                .iter()
                .all(|change| change.text.is_empty() || is_valid_person_name(&change.text)),
            InvalidRequest,
            "a display name must have at most {MAX_NAME_BYTES} bytes and no control character"
        );
        changes
            .sort_unstable_by_key(|change| (change.realm, change.person, Reverse(change.version)));
        changes.dedup_by_key(|change| (change.realm, change.person));
        let mut newer_changes = self.select_newer_changes(organization, &changes)?;
        let unlogged_changes = newer_changes.iter().map(|(_, change)| *change).collect();
        self.append_to_organization_log(organization, unlogged_changes).await?;
        // A concurrent change can take an index, in which case this one may take the next.
        while !newer_changes.is_empty() {
            let annotations = newer_changes.iter().map(|(key, change)| key.with_value(change));
            self.write_annotations(Vec::from_iter(annotations)).await?;
            newer_changes = self.select_newer_changes(organization, &changes)?;
        }
        Ok(())
    }

    /// Returns the changes that are newer than the stored ones, each with its next key.
    fn select_newer_changes<'a>(
        &self,
        organization: OrganizationId,
        changes: &'a [NameChange],
    ) -> Result<Vec<(AnnotationKey, &'a NameChange)>> {
        let mut selected = Vec::new();
        for change in changes {
            let member = Identity { organization, person: change.person };
            let (change_count, current) = self.read_last_change(change.realm, member)?;
            if current.is_none_or(|current| change.is_newer_than(&current)) {
                selected.push((
                    AnnotationKey::MemberNameChange(change.realm, member, change_count),
                    change,
                ));
            }
        }
        Ok(selected)
    }

    async fn append_to_organization_log(
        &self,
        organization: OrganizationId,
        mut changes: Vec<&NameChange>,
    ) -> Result<()> {
        let get_key = |index| AnnotationKey::OrganizationNameChange(organization, index);
        let max_count = self.get_change_limit(organization);
        while !changes.is_empty() {
            let (change_count, _) = self.read_last_annotation::<NameChange>(get_key)?;
            require!(
                change_count as usize + changes.len() <= max_count,
                LimitExceeded,
                "organization {organization} can change display names {max_count} times"
            );
            let items = Vec::from_iter((change_count..).map(get_key).zip(changes.drain(..)));
            let annotations = items.iter().map(|(key, change)| key.with_value(change));
            self.write_annotations(Vec::from_iter(annotations)).await?;
            for (key, change) in items {
                if self.read_annotation::<NameChange>(key)?.as_ref() != Some(change) {
                    changes.push(change);
                }
            }
        }
        Ok(())
    }

    fn get_change_limit(&self, organization: OrganizationId) -> usize {
        if organization == self.organization {
            return MAX_CHANGES_PER_ORGANIZATION;
        }
        let budget_bytes = self.ledgers.governed.get_disk_budget().get_limit_bytes();
        let affordable_count = budget_bytes / PEER_BUDGET_DIVISOR / STORED_BYTES_PER_CHANGE;
        affordable_count.min(MAX_CHANGES_PER_ORGANIZATION as u64) as usize
    }

    fn read_last_change(
        &self,
        realm: RealmId,
        member: Identity,
    ) -> Result<(u32, Option<NameChange>)> {
        self.read_last_annotation(|index| AnnotationKey::MemberNameChange(realm, member, index))
    }
}
