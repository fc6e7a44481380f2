# A second recovery adopts an abandoned history

**Open.** Found by a model acting as tester, also in version 0.2.0.

**Symptom.** A recovery skips an organization that joined a realm in the lost commits, and reopens the realm. The operator backs up before its next commit. In a recovery from that backup, the skipped organization reports first.
The station imports its commits, and answers `not_found` for the posts confirmed since the reopening. The member that holds them stops as `diverged`. Nobody was skipped this time, and `recover` exits with 0.

**Cause.** Both histories continue the restored head, so `detect_member_fork` has no differing hash to compare. `recover_latest_key_first` prefers the later key only among the peers that are reachable in one round, and an import is final.

**Test.** `known/second_recovery_adopts_abandoned_history`, expected to fail. With `--control` the members report in the other order.

**Tried.** Until the station signed, `recover_latest_key_first` deferred every report while a member of a realm with no commit since its reopening was unreachable. The case and five neighbours passed once each, but the change caused another loss, so it was dropped.
With that member down, `--skip-unreachable --reopen-all` also skipped a reachable organization, and reopened a realm that it had joined after the backup. Its confirmed post was `not_found` in 2 of 2 runs, and was kept in the one run without the change.

**Rejected**, by reading. Refusing the earlier key's commits after a reopening loses them where the station never reused their positions, which [late reports](../docs/recovery.md#late-reports) must return.

**Left to try.** Defer only that realm's commits of the earlier key until its members have answered, import the rest of the report, and count the report afterwards. The check must precede the copy into the mirror, which keeps the first history. Two deferred reports must not wait for each other.
