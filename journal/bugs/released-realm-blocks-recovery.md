# A large realm that had been transferred away blocked a recovery

**Found by** a model acting as tester. The test is `recovery_transfer/released_realm_blocks_recovery`.

**How it showed.** A station with a budget of 24 MiB transferred a realm of 20 MiB away, and was restored from a later backup. `station recover` waited for the running new station, so the organization stayed down.

**Cause.** Members report the end of each former tenure. The recovery replayed it into the mirror because the governed ledger no longer had it, and a mirror drops nothing that a recovery may import.

**Fix.** A recovery ignores a reported commit up to which the restored state has released the realm. The mirror gets that realm afterwards, as any member's does.

**What remains.** A backup of version 0.1 has no record of the transfer, so its tenure is still replayed and must fit.
