# An abandoned recovery made the next one lose archived grants

**Found by** a model, by reading. Another reproduced it.

**Symptom.** A recovery skipped a damaged manifest and then waited for a peer. The operator repaired the manifest and restored again. A grant in that manifest was not live after the second recovery.

**Cause.** Only the volumes written during an adoption were marked as beginning no history. A supplement or a round after it therefore counted as the newest history, and the grants of other histories are ignored.

**Fix.** Every volume has that mark that a station writes before its recovery lets it sign.

**Cost.** None in the format. If a recovered station writes no further volume, the next recovery takes no grant from the marked ones, which have only those of the backup and of earlier volumes.

**Test.** `known/abandoned_recovery_loses_grants`.
