# A redaction that a recovery had lost still read as done, and could not be repeated

**Found by** a model acting as tester: `recovery_bodies/lost_redaction_reads_as_redacted`.

**How it showed.** The recovered station read `redacted` while a member served the value. `record erase` then reported 0 values.

**Cause.** The archive stores a body as redacted also when the redaction is not archived yet, and the ledger returned that state. `record erase` selected writes by the plaintext key, which is in the body.

**Fix.** The ledger reports an archived `redacted` as `gone` unless its log has the redaction. `record erase` selects by the action's hashed key, so it also covers `gone` and malformed values.

**Cost.** One more index lookup for such a body.

**Test.** The case.
