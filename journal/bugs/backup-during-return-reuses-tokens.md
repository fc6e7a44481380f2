# A backup with the unconfirmed copy of a returning realm led to reused tokens

**Found by** `check simulate`, as `P2 reused_token` after a repeated restore. The repetition was incidental. The test is `generations/backup_during_return_reuses_tokens`.

**How it showed.** A realm returned to a station with an archive, whose backup was taken while the copy waited for that archive. The station lost its first commit after the takeover. After the recovery, that commit's cursor named a new one, and a reader skipped it.

**Cause.** A returning realm keeps the record of its incoming copy beyond the transfer, until a round of archiving opens it. The recovery took every log with that record for another station's, ended its opening as `Departed`, and scheduled no succession. The round of archiving then opened the realm.

**Fix.** A copy that ends with the transfer to this station counts as governed, both at the end of an import and at the start of a recovery. The second, for a backup that is taken in that state, has no case.

**Cost.** This changes what a replica applies, so it needs version 7 of the state machine.

**With a node of 0.3.0.** Commit 6391ee76 has version 6, which was enough for a recovery, so one such node brought the bug back (`upgrade/recovery_with_6391ee76_reuses_tokens`). The documents already demanded that every node be upgraded.
Openings now change only under version 7, and `station recover` refuses to begin beside an older node, which could otherwise lead the recovery. A recovery that 6391ee76 has begun pauses under an upgraded leader until the upgrade is complete.
