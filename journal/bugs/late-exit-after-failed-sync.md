# A node kept running after its mirror's fsync had failed

**Found by** `check faults` (seed 920014, on 8071fe0).

**How it showed.** A replaced node became a voter, and exited at its mirror's next write, 9 s after the failure and after the fault had been removed.

**Cause.** The store refuses all writes after a failed fsync, but only a maintenance task reported that to the ledger's failure handler. `Ledger::sync` returned the error, and its caller logged it.

**Fix.** Every read, write or sync that meets a failed fsync fails the ledger.

**Test.** `failures::failed_sync_fails_the_ledger_at_once` in `realmlog-ledger`.
