# An erasure emptied a current record

**Found by** a model acting as tester.

**Symptom.** `get_record` returned no value while one batch replaced the value and erased the old one.

**Cause.** The route read the body after it had released the state.

**Fix.** It reads again if the body is erased and the version is no longer current.

**Cost.** About 5 ms for such a read.

**Test.** `deletion/erasure_empties_current_record`, which depends on a race.
