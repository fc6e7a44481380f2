# The advised backup before a forced recovery was impossible

**Found by** a model acting as tester, as a lead. Another reproduced it.

**How it showed.** `docs/replication.md` said to back up a node before a forced recovery, and `station backup` failed there, because the station has no leader.

**Cause.** The advice was wrong. A backup is a checkpoint after a read barrier. Without a leader the node applies nothing, so its checkpoint lacks the confirmed commits that are only in its Raft log.

**Fix.** The refusal stays, since such a backup would silently lack commits. It and the document now name a copy of the stopped node's data directory, which has the log.

**Test.** `recovery/copied_data_survives_forced_recovery` recovers from such a copy.
