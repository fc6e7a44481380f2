# A second recovery adopts an abandoned history

**Open.** Found by a model acting as tester, also in version 0.2.0.

**Symptom.** A recovery skips an organization that joined a realm in the lost commits, and reopens the realm. The operator backs up before its next commit. In a recovery from that backup, the skipped organization reports first.
The station imports its commits, and answers `not_found` for the posts confirmed since the reopening. The member that holds them stops as `diverged`. Nobody was skipped this time, and `recover` exits with 0.

**Cause.** Both histories continue the restored head, so `detect_member_fork` has no differing hash to compare. `recover_latest_key_first` prefers the later key only among the peers that are reachable in one round, and an import is final.

**Test.** `known/second_recovery_adopts_abandoned_history`, expected to fail. With `--control` the members report in the other order.
