# A member that stopped after its report kept every realm closed

**Found by** a model acting as tester: `peers/offline_former_member_blocks_report`.

**How it showed.** After `recover --skip-unreachable`, a former member of one realm reported and stopped. When the skipped organization returned, no realm opened, and a repeated `recover` never exited.

**Cause.** The end of a recovery gives the new generations to every organization that has reported. Once the station signed, one that failed this exchange still counted as reported, so it could be neither named nor skipped.

**Fix.** It counts as unreported again, and gets the generations with its next report. Since its commits and revocations are already imported, the realms in which it has no member open.

**Cost.** Only the leader remembers that earlier report. After a change of leader between the two steps, the operator needs `--reopen-all`.

**Tests.** The case, and `recovery_forks::former_member_that_stops_after_its_report_keeps_no_realm_closed`.
