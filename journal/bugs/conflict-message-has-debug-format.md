# A `version_conflict` message showed `Exact(N)`

**Found by** a model acting as tester.

**Symptom.** The message had `Exact(N)` and `Absent`, which `--expect` does not accept.

**Cause.** The rule used Rust's debug format.

**Fix.** It prints a number or `absent`.

**Cost.** None.

**Test.** `clients/conflict_message_has_debug_format`.
