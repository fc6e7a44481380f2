# A recovery undoes a closed realm's redaction that a running member holds (open)

**Found by** a model acting as tester, in a review of 85aa6cd. 3790743 has it too, also without dropped history.

**Symptom.** A realm was closed after the backup, and a post redacted while one member was down. The other member had dropped some of the lost commits. `station recover` succeeded, and the station served the body again.

**Cause.** A report requests redactions only of realms that are already closed in the governed ledger. After the import of the dropped commits, `recover_reported_bodies` repeats the requests for bodies, but not those for redactions.

**Status.** No fix was tried.

**Test.** `known/recovery_misses_redaction_after_dropped_block`, expected to fail.
