# One read error made a recovery give up all later volumes

**Found by** a tester (a model), on real processes.

**How it showed.** Reads of one archive object failed with EIO. `station recover --skip-archive` succeeded, and an intact realm lost its archived commits and reused their numbers.

**Cause.** Every error but "not found" counted as an unreachable store, and the skip of an unreachable store ends the adoption.

**Fix.** Each read of an adoption goes through `retry_read`: an object that fails three times while the store answers is damaged, and nothing is damaged while the store does not answer.
A group whose listing fails is listed by directory. An attempt that reaches the store clears the record of an earlier outage.

**Test.** `recovery_archive/skip_archive_discards_volumes_after_read_error`.

**Cost.** One second per failed read, in a recovery only.
