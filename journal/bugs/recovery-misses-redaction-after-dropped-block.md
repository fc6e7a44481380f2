# A recovery undid a closed realm's redaction that a running member held

**Found by** a model acting as tester, in a review of 85aa6cd. 3790743 has it too, also without dropped history.

**Symptom.** A realm was closed after the backup, and a post redacted while one member was down. The other member had dropped some of the lost commits. `station recover` succeeded, and the station served the body again.

**Cause.** A report requests redactions only of realms that are already closed in the governed ledger. After the import of the dropped commits, the station repeated the requests for bodies, but not those for redactions.

**Fix.** An import into a closed realm [makes its members report again](recovery-omits-former-station-bodies.md), which also has the cost.

**Test.** `recovery_bodies/recovery_misses_redaction_after_dropped_block`, also with `--skip`, and `only_members_report_again_after_the_import_of_a_closed_realm` in `realmlog-station`.
