# Nobody could erase a protected value whose writers were gone

**Found by** a model acting as tester.

**Symptom.** After its only writer's offboarding, the owner could not replace, delete or redact the value.

**Cause.** A redaction of a current value was refused, and deferred by the ledger, unless the record was immutable.

**Fix.** The leader accepts it if the record's policies admit none of the circle's writers. A ledger applies it at once if the policies list writers. It does not look at the members, since its state can be ahead of the commit and all nodes must decide alike. `record erase` tries the current value of such a record last.

**Rejected.** Erasing every protected current value: `record erase` of a live record's history would lose its value. Letting an admin delete the record: members verify that rule, and released ones would quarantine the station.

**Cost.** The leader scans the circle's members for each redaction of a current value. A released node defers the redaction and keeps the value [until its upgrade](upgraded-node-keeps-protected-value.md). A redaction that commits before its put now erases a protected value at once.

**Tests.** `deletion/protected_value_cannot_be_erased`, `deletion/erasure_keeps_writable_protected_value`.
