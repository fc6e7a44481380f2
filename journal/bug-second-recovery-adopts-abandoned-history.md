# A second recovery adopts an abandoned history

Found by a model acting as tester, also in version 0.2.0.

**Symptom.** A recovery skips an organization that joined a realm in the lost commits, and reopens the realm. The operator backs up before its next commit. In a recovery from that backup, the skipped organization reports first.
The station imports its commits, and answers `not_found` for the posts confirmed since the reopening. The member that holds them stops as `diverged`. Nobody was skipped this time, and `recover` exits with 0.

**Cause.** Both histories continue the restored head, so `detect_member_fork` has no differing hash to compare. `recover_latest_key_first` prefers the later key only among the peers that are reachable in one round, and an import is final.

**Tests.** `known/second_recovery_adopts_abandoned_history`. `known/second_recovery_from_one_backup_adopts_abandoned_history` has a backup from before the first recovery, and `known/deferred_report_keeps_other_realms` the loss of the first attempt.

**First attempt.** Until the station signed, `recover_latest_key_first` deferred every report while a member of a realm with no commit since its reopening was unreachable. The case and five neighbours passed once each, but the change caused another loss, so it was dropped.
With that member down, `--skip-unreachable --reopen-all` also skipped a reachable organization, and reopened a realm that it had joined after the backup. Its confirmed post was `not_found` in 2 of 2 runs, and was kept in the one run without the change.

**Rejected**, by reading. Refusing the earlier key's commits after a reopening loses them where the station never reused their positions, which [late reports](../docs/recovery.md#late-reports) must return.

**Fix.** If the station can have had a key between the backup and its current one, it checks the key of each reported head before it copies the realm. A head under an earlier key waits until the other organizations have answered, and the latest key then comes first.
The rest of that report is imported, and counts for every other realm. A peer has answered once its heads are copied or deferred, so two deferred reports do not wait for each other. A skip first imports what has waited only for non-members.

**Cost.** In such a recovery, one more page per realm and node, and one more round of reports. The holder of a deferred head is listed as unreported. The realm stays closed while one of its restored members is down, even if the deferred commits remove that member.
A skip imports within its request, so with much data `recover` can time out and must be repeated.

**Open.** With a copy of `identity/` from before the first recovery, the new key has that recovery's epoch by default, and nothing shows an intermediate key (`known/reused_key_epoch_adopts_abandoned_history`, expected to fail).
Deferring in every recovery would cover it, and was not tried: every recovery with an unreachable organization would import nothing before its skip.
Neither was a record of the highest counter beside the root key, which would keep `certify` from repeating an epoch.
