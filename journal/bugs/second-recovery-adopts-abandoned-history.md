# A second recovery adopts an abandoned history

Found by a model acting as tester, also in version 0.2.0.

**Symptom.** A recovery skips an organization that joined a realm in the lost commits, and reopens the realm. The operator backs up before its next commit. In a recovery from that backup, the skipped organization reports first.
The station imports its commits, and answers `not_found` for the posts confirmed since the reopening. The member that holds them stops as `diverged`. Nobody was skipped this time, and `recover` exits with 0.

**Cause.** Both histories continue the restored head, so `detect_member_fork` has no differing hash to compare. `recover_latest_key_first` prefers the later key only among the peers that are reachable in one round, and an import is final.

**Tests.** `forks/second_recovery_adopts_abandoned_history`, `forks/skip_keeps_commits_deferred` and `forks/deferred_commit_proves_revocation`. `forks/deferred_report_keeps_other_realms` has the loss of the first attempt.

**First attempt.** Until the station signed, `recover_latest_key_first` deferred every report while a member of a realm with no commit since its reopening was unreachable. The case and five neighbours passed once each, but the change caused another loss, so it was dropped.
With that member down, `--skip-unreachable --reopen-all` also skipped a reachable organization, and reopened a realm that it had joined after the backup. Its confirmed post was `not_found` in 2 of 2 runs, and was kept in the one run without the change.

**Rejected**, by reading. Refusing the earlier key's commits after a reopening loses them where the station never reused their positions, which [late reports](../../docs/recovery.md#late-reports) must return.

**Second attempt.** Every realm was deferred whenever the key counter had a gap, and a skip ended the wait. That also covered a backup from before the first recovery, but [broke first recoveries](deferral-in-first-recovery.md).

**Fix.** If the station's own state shows that a recovery reopened a realm and that it has had no commit since, the station checks the key of each reported head before it copies that realm. A head under an earlier key waits until the other organizations have answered, and the latest key then comes first.
The rest of that report is imported, and counts for every other realm. A peer has answered once its heads are copied or deferred, so two deferred reports do not wait for each other.
The revocations that the deferred admissions prove are restored at once. A skip does not end the wait. `--reopen` and `--reopen-all` first import what has waited only for non-members.

**Cost.** For such a realm, the deferred commits are downloaded twice, and the holder is listed as unreported. The realm stays closed while one of its restored members is down, even if the deferred commits remove that member.
A reopening imports within its request, so with much data `recover` can time out and must be repeated.

**Open at the time.** A backup from before the first reopening does not show it, so the first history to be reported still wins, with or without a skip. Expected to fail: `forks/second_recovery_from_one_backup_adopts_abandoned_history`, `forks/skip_adopts_abandoned_history` and, with an old copy of `identity/` too, `forks/reused_key_epoch_adopts_abandoned_history`.
By reading, the same holds for a realm that was reopened twice with commits in between, because its generation keeps the first position.
Not tried: asking the members for their generations before any import, and a record of the highest counter beside the root key, which would keep `certify` from repeating an epoch.

**A further regression,** found by another model. Once the station signed, the deferral also covered commits of the earlier recovery's own key, which a `--reopen` could then give up (`forks/late_deferral_loses_confirmed_post`, `forks/late_deferral_waits_for_removed_member`).
The leader now remembers that recovery's key epoch, and defers only earlier keys. It defers nothing without that epoch: after a restart or election since the skip, or if version 0.2.0 ran the earlier recovery. The former is `forks/restart_after_skip_adopts_abandoned_history`, expected to fail, and the latter has no test.

**A regression, open at the time,** found by the last promise check. An `install-key` after the skip makes the present recovery count as the earlier one, so the same commits are deferred again, and a `--reopen` while their holder is down gives them up.
`forks/rotation_after_skip_defers_confirmed_post` is expected to fail, and passes without the deferral. The deferral stays, because the loss that it ends needs no operator's override. No fix was tried.

**Fixed later** by [collecting claims first](../collect-before-choosing.md), which has replaced the deferral. No case of this note is expected to fail any more.
