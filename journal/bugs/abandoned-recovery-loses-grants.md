# An abandoned recovery made the next one lose archived grants

**Found by** a model, by reading. Another reproduced it.

**Symptom.** A recovery skipped a damaged manifest and then waited for a peer. The operator repaired the manifest and restored again. A grant in that manifest was not live after the second recovery.

**Cause.** Only the volumes written during an adoption were marked as beginning no history. A supplement or a round after it therefore counted as the newest history, and the grants of other histories are ignored.

**Fix.** After a skip, every volume has that mark until the station signs. Those volumes hold no grants, so the next round archives them in an unmarked one.

A first version marked the volumes of every recovery, with their grants. A tester (a model) showed that a later recovery from an older backup then lost them.

**Cost.** After `--skip-archive`, the backup's unarchived grants reach the archive up to one `interval` later.

**Tests.** `recovery_evidence/abandoned_recovery_loses_grants` and `recovery_evidence/completed_recovery_loses_archived_grant`.
