# After a restart, a redaction waited 25 minutes for the archive

**Cause.** A ledger listener kept the realms with an unarchived redaction in memory. A restart or an installed snapshot lost that list, so the redaction waited for `min_local_history` plus `interval`, and a recovery in that time served the text again.

| Option | Assessment |
|---|---|
| Scan the unarchived commits at each start | Reads 25 minutes of log, and misses an installed snapshot |
| Archive every realm that has ever had a redaction at each start | Needs no state, but writes recent commits that nothing requires |
| **Realm metadata in the governed ledger** | Checkpoints, snapshots and backups carry it. Extending the remote prefix removes it. An ordinary commit pays one comparison |

Only the last was built. The ledger also records the commit that completes a deferred redaction of a record value, which the listener ignored.

**The same mistake elsewhere.** A redaction in a closed realm started no round, and waited for `interval`. It now starts one within 10 s.

**Limit.** A redaction that a node applied and checkpointed while it ran 0.3.0 has no such metadata, and is archived by its age.

**Test.** `recovery_archive/restart_delays_archived_redaction`.
