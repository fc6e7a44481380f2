//! Searches the control log for grants that the control state no longer holds.

use borsh::BorshDeserialize;
use realmlog_protocol::{
    CommitHeader, ControlAction, Grant, GrantKind, PersonId, Rejection, SignedControlEvent, decode,
    reject,
};

use crate::Station;
use crate::errors::convert_ledger_error;
use crate::machine::RecordKey;
use crate::node::Node;

/// A cancelled search reads at most this many further commits.
const COMMITS_PER_TASK: u64 = 256;
/// The Borsh tag of `ControlContent::Events`.
const EVENTS_TAG: u8 = 0;

impl Station {
    /// Returns the last grant of `person` in the first `commit_count` control commits, even if it has ended.
    pub async fn find_last_person_grant(
        &self,
        person: PersonId,
        commit_count: u64,
    ) -> Result<Option<Grant>, Rejection> {
        let is_match =
            move |grant: &Grant| grant.kind == GrantKind::Person && grant.person == person;
        self.find_last_grant(is_match, commit_count).await
    }

    /// Like [`Self::find_last_person_grant`], for the last grant that satisfies `is_match`.
    pub async fn find_last_grant(
        &self,
        is_match: impl Fn(&Grant) -> bool + Copy + Send + 'static,
        mut commit_count: u64,
    ) -> Result<Option<Grant>, Rejection> {
        while commit_count > 0 {
            let (node, numbers) =
                (self.node.clone(), commit_count.saturating_sub(COMMITS_PER_TASK)..commit_count);
            commit_count = numbers.start;
            let search = tokio::task::spawn_blocking(move || {
                numbers
                    .rev()
                    .find_map(|number| node.find_grant_in_commit(is_match, number).transpose())
            });
            if let Some(result) =
                search.await.map_err(|error| reject!(Internal, "the search failed: {error}"))?
            {
                return result.map(Some);
            }
        }
        Ok(None)
    }
}

impl Node {
    fn find_grant_in_commit(
        &self,
        is_match: impl Fn(&Grant) -> bool,
        number: u64,
    ) -> Result<Option<Grant>, Rejection> {
        let record = RecordKey::ControlCommit(number).read_value(&self.ledgers.governed);
        let Some(record) = record.map_err(convert_ledger_error)? else { return Ok(None) };
        let mut content = &record[..];
        let (_, tag) = <(CommitHeader, u8)>::deserialize(&mut content)
            .map_err(|error| reject!(Internal, "cannot decode control commit {number}: {error}"))?;
        if tag != EVENTS_TAG {
            return Ok(None);
        }
        let events: Vec<SignedControlEvent> = decode(content)?;
        Ok(events.into_iter().rev().find_map(|event| match event.content.action {
            ControlAction::Grant(grant) if is_match(&grant) => Some(grant.content),
            _ => None,
        }))
    }
}
