# A `realm create` that a lost mirror blocked named no remedy

**Found by** a model acting as tester.

**Symptom.** It failed with `replica_behind` for as long as the lost realm's station was gone.

**Cause.** Only the manual mentioned `denied_realms`.

**Fix.** The error names that setting, and `doctor`, which prints the realm's id.

**Cost.** None.

**Test.** `clients/blocked_creation_names_no_remedy`.
