# An erasure hid a live record from listings

**Found by** a model acting as tester.

**Symptom.** While values were replaced and the old ones erased, 1 to 6% of complete listings lacked a record.

**Cause.** A request reads bodies after the state. If its version had been erased by then, it removed the plaintext key from the shared index, although the new put was already indexed.

**Fix.** A correction takes the key from the record's current put, under the index's lock. A page with a replaced and erased version is selected again.

**Cost.** One more read per correction, and one state lookup per erased record.

**Test.** `records/erasure_hides_record_from_listing`, which depends on a race.
