//! Turns the entries of one proposal into one commit per realm, or more after a final action.

use realmlog_ledger::{AppliedCommit, LedgerBatch};
use realmlog_protocol::{Entry, ErrorCode, OrganizationId, Rejection};

use super::{Applied, EntryPosition, Failure, GroupedEntries, Machine, StationState};

impl Machine {
    /// Commits those of `entries` whose verdict in `applied` is not yet a refusal.
    pub(super) fn build_commits(
        &self,
        batch: &mut LedgerBatch<'_>,
        mut entries: GroupedEntries,
        organizations_without_room: &[OrganizationId],
        applied: &mut Applied,
    ) -> Result<(), Failure> {
        let role_changes = self.repeat_role_refusals(&entries, applied)?;
        self.refuse_last_admin_departures(&entries, applied)?;
        let keyed_transactions = self.refuse_fenced_transactions(&entries, applied)?;
        if applied.entry_verdicts.iter().any(Result::is_err) {
            entries = entries.select_entries(|index| applied.entry_verdicts[index].is_ok());
        }
        let redactions = entries.members.iter().filter(|member| member.is_redaction);
        let redactions = redactions.map(|member| entries.get_entry(member).1.get_entry().clone());
        let mut redactions = Vec::from_iter(redactions).into_iter();
        let GroupedEntries { mut groups, members, .. } = entries;
        let may_have_genesis = members.iter().any(|member| member.rules_version.is_some());
        self.assign_handoffs(&mut groups, may_have_genesis)?;
        let mut verdicts_by_group = Vec::with_capacity(groups.len());
        applied.commits.reserve(groups.len());
        let protects_claims = (self.shared.state.read())
            .has_machine_version(&self.ledger, super::StationState::RELEASE_0_4_VERSION)?;
        for outcome in
            batch.build_commits(&self.organization, applied.time, protects_claims, groups)?
        {
            verdicts_by_group.push((applied.commits.len(), outcome.verdicts.into_iter()));
            if let Some(commit) = outcome.commit {
                self.account_for_commit(&commit);
                self.account_for_succession(batch, &commit.commit)?;
                self.end_opening(batch, commit.commit.get_header().realm)?;
                if commit.commit.get_header().number == 0 {
                    self.mark_created_realm(batch, &commit)?;
                }
                applied.commits.push(commit);
            }
        }
        let open_verdicts = applied.entry_verdicts.iter_mut().filter(|verdict| verdict.is_ok());
        for (final_verdict, member) in open_verdicts.zip(members) {
            let (commit_index, ref mut verdicts) = verdicts_by_group[member.group_index];
            let verdict = verdicts.next().expect("each entry of a group has a verdict");
            *final_verdict = verdict.map(|entry_index| EntryPosition { commit_index, entry_index });
            if member.is_redaction
                && let (Some(entry), Err(rejection)) = (redactions.next(), final_verdict)
                && rejection.code == ErrorCode::RealmClosed
            {
                self.store_closed_redaction(batch, &entry, rejection)?;
            }
        }
        self.record_role_refusals(batch, role_changes, applied)?;
        self.record_key_fences(batch, keyed_transactions, organizations_without_room, applied)?;
        self.counters.commits_built.add(applied.commits.len());
        self.counters.events_committed.add(applied.entry_verdicts.iter().flatten().count());
        self.observe_committed_entries(batch, applied)
    }

    /// `realm_closed` is the last verdict that a redaction can get, so `entry` has passed all other rules.
    fn store_closed_redaction(
        &self,
        batch: &mut LedgerBatch<'_>,
        entry: &Entry,
        rejection: &mut Rejection,
    ) -> Result<(), Failure> {
        if self
            .shared
            .state
            .read()
            .has_machine_version(&self.ledger, StationState::GENERATION_VERSION)?
        {
            batch.store_closed_redaction(entry)?;
            rejection.message += ", so the redaction takes effect without a commit";
        }
        Ok(())
    }

    pub(super) fn import_closed_redactions(
        &self,
        batch: &mut LedgerBatch<'_>,
        entries: &[Entry],
    ) -> Result<(), Failure> {
        // The realm may have been released since the proposal.
        let has_realm = |entry: &&Entry| self.ledger.get_head(&entry.event.realm).is_some();
        Ok(entries
            .iter()
            .filter(has_realm)
            .try_for_each(|entry| batch.store_closed_redaction(entry))?)
    }

    fn account_for_commit(&self, AppliedCommit { commit, .. }: &AppliedCommit) {
        if commit.get_handoff().is_some() {
            self.shared.state.write().handoffs.remove(&commit.get_header().realm);
        }
        if commit.get_header().number == 0 {
            let creator = commit.get_entries()[0].get_bundle().get_organization();
            *self.shared.state.write().created_realm_counts.entry(creator).or_default() += 1;
        }
    }
}
