# Deferred commits harm a first recovery

Found by a model acting as tester, in an unreleased fix of [another bug](second-recovery-adopts-abandoned-history.md).

**Symptom.** In a first recovery whose key had a higher `--counter`, with one organization down:

- Nothing was copied from a reachable member before the skip. If it failed meanwhile, `--reopen` gave its confirmed post up.
- No option opened a realm while an organization was down that the lost commits had removed from it.
- A revoked key worked again after the skip, although a reachable member held a commit whose admission proved the revocation.

In a second recovery, `--skip-unreachable` alone imported the abandoned history although the realm stayed closed.

**Cause.** `find_deferral_epoch` took any gap in the key counter for an earlier recovery, and ended the wait at the skip. Only imported commits were searched for revocations.

**Fix.** Only a realm whose generation starts at its next commit is deferred. In such a realm the admissions are read without copying the commits, and the wait ends at the reopening.

**Cost.** A second recovery from a backup that precedes the first reopening can again adopt the abandoned history, as in 0.2.0. That was [fixed later](../collect-before-choosing.md), by a design without the deferral.

**Tests.** `forks/deferred_holder_fails_before_skip`, `forks/deferral_waits_for_removed_member` and `forks/deferral_omits_proven_revocation` for the first recovery. `forks/skip_keeps_commits_deferred` and `forks/deferred_commit_proves_revocation` for a reopened realm.
