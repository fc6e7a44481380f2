# `--skip-unreachable` forked a realm, and nobody reported it

**Found by** a model's review, and reproduced by a model acting as tester: `forks/skipped_joiner_forks_realm`, `forks/fork_after_skip_is_unreported`.

**How it showed.** An organization joined a realm after the backup and was down during the recovery. The station used its positions again. Afterwards both served their own history, and both `doctor` commands passed.

**Cause.** After a skip, a realm waited only for the members in its restored state. A late report compared commit numbers, not hashes, and the station sent nothing to an organization that its new history did not name.

**Fix.** After a skip, a realm is closed unless the replicated state marks it open. The station marks it when its members have reported and the logs of heads prove that it has lost no commit.
Otherwise it waits for the end of the recovery, or for `--reopen` or `--reopen-all`. A station that signs compares every reported head by hash, and also the heads that a connecting peer shows under a retired key.
It sends the member a fork proof, which released builds understand.

**Cost.** On new machines, `--skip-unreachable` alone opens no old realm. It needs every node of the station to run this version. A late report fetches one commit per shared realm and node.

**Tests.** `recovery_forks::skip_keeps_a_realm_closed_that_the_skipped_organization_may_have_joined`, `fork_of_a_reopened_realm_is_reported_on_both_sides`,
`reopened_realm_without_new_commits_takes_those_that_a_skipped_member_returns`, and both cases.

**No fix.** The only record of the join is at the skipped organization. No station can tell a realm that it joined from one that it did not, so an operator who reopens a realm can still fork it.
That is now a separate, explicit decision, and both sides report the result.
