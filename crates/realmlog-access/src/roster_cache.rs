//! Finds the enrolment codes and approvals of an address, without reading the whole roster each time.

use std::collections::{BTreeSet, HashMap};

use realmlog_client::{
    Client, EncodedRosterChange, Result, RosterAction, RosterChange, derive_code_subject,
};
use realmlog_protocol::PersonId;

/// What `RevokePerson` must name to end the enrolments of some addresses.
#[derive(Default)]
pub struct EnrolmentSubjects {
    pub codes: Vec<PersonId>,
    /// Those whom an approval has enrolled or is about to, each with their address.
    pub persons: BTreeSet<(PersonId, String)>,
}

#[derive(Default)]
struct Roster {
    subjects_by_address: HashMap<String, EnrolmentSubjects>,
    change_count: u32,
    last_change: Option<EncodedRosterChange>,
}

#[derive(Default)]
pub struct RosterCache(tokio::sync::Mutex<Roster>);

impl Roster {
    fn apply_change(&mut self, change: EncodedRosterChange) {
        let RosterChange { email, action, .. } = &change.0;
        let subjects = self.subjects_by_address.entry(email.clone()).or_default();
        match action {
            RosterAction::Invite(it) => subjects.codes.push(derive_code_subject(&it.code_id)),
            RosterAction::Approve { person, .. } => {
                subjects.persons.insert((*person, email.clone()));
            }
            // A removal has revoked the subjects itself.
            RosterAction::Remove { .. } => {}
        }
        (self.change_count, self.last_change) = (self.change_count + 1, Some(change));
    }

    async fn fetch_changes(&mut self, administrator: &Client) -> Result<()> {
        let page = administrator.list_roster_changes(self.change_count.saturating_sub(1)).await?;
        let mut changes = page.changes.into_iter();
        // A recovery has shortened the roster.
        if self.last_change.is_some() && changes.next() != self.last_change {
            *self = Self::default();
            changes = administrator.list_roster_changes(0).await?.changes.into_iter();
        }
        changes.for_each(|change| self.apply_change(change));
        Ok(())
    }
}

impl RosterCache {
    /// Reflects every change of the roster that has completed before the call.
    pub async fn list_subjects(
        &self,
        administrator: &Client,
        addresses: &BTreeSet<String>,
    ) -> Result<EnrolmentSubjects> {
        let (mut roster, mut result) = (self.0.lock().await, EnrolmentSubjects::default());
        roster.fetch_changes(administrator).await?;
        for address in addresses {
            if let Some(subjects) = roster.subjects_by_address.get(&address.to_lowercase()) {
                result.codes.extend(&subjects.codes);
                result.persons.extend(subjects.persons.iter().cloned());
            }
        }
        Ok(result)
    }
}
