//! Searches the control log for grants that the control state no longer holds.

use std::ops::Range;

use realmlog_protocol::{Grant, GrantId, GrantKind, PersonId, Rejection, reject};

use crate::Station;
use crate::errors::convert_ledger_error;
use crate::machine::{ControlContent, read_control_commit};
use crate::node::Node;

/// A cancelled search reads at most this many further commits.
const COMMITS_PER_TASK: u64 = 256;

impl Station {
    /// Returns the last grant of `person`, even if it has ended.
    pub async fn find_last_person_grant(
        &self,
        person: PersonId,
    ) -> Result<Option<Grant>, Rejection> {
        self.find_last_grant(|grant| grant.kind == GrantKind::Person && grant.person == person)
            .await
    }

    /// Returns the last grant that satisfies `is_match`, even if it has ended. `is_match` sees the
    /// grants from the latest to the earliest.
    pub async fn find_last_grant(
        &self,
        mut is_match: impl FnMut(&Grant) -> bool,
    ) -> Result<Option<Grant>, Rejection> {
        let mut end = self
            .read_control_state(|control| control.get_head().map_or(0, |it| it.header.number + 1));
        while end > 0 {
            let (node, numbers) = (self.node.clone(), end.saturating_sub(COMMITS_PER_TASK)..end);
            end = numbers.start;
            let grants = tokio::task::spawn_blocking(move || node.list_committed_grants(numbers));
            let grants =
                grants.await.map_err(|error| reject!(Internal, "the search failed: {error}"))??;
            if let Some(grant) = grants.into_iter().rfind(&mut is_match) {
                return Ok(Some(grant));
            }
        }
        Ok(None)
    }
}

impl Node {
    fn list_committed_grants(&self, commit_numbers: Range<u64>) -> Result<Vec<Grant>, Rejection> {
        let mut grants = Vec::new();
        for number in commit_numbers {
            let content = read_control_commit(&self.ledgers.governed, number);
            match content.map_err(convert_ledger_error)? {
                Some(ControlContent::Events(events)) => {
                    let new_grants = events.iter().filter_map(|event| event.action.get_new_grant());
                    grants.extend(new_grants.map(|grant| grant.content.clone()));
                }
                Some(ControlContent::RecoveredGrants(ids)) => {
                    for id in &ids {
                        grants.extend(self.load_grant(id)?);
                    }
                }
                _ => {}
            }
        }
        Ok(grants)
    }

    fn load_grant(&self, id: &GrantId) -> Result<Option<Grant>, Rejection> {
        let Some(evidence_id) = self.find_credential_id(id)? else { return Ok(None) };
        Ok(self.load_credential(&evidence_id)?.list_grants().next_back().cloned())
    }
}
