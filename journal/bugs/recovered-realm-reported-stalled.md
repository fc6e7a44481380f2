# A recovered realm was reported as stalled

**Found by** a model acting as tester.

**Symptom.** `doctor` said that the station itself had not supplied bodies of a healthy realm.

**Cause.** The recovery's copy in the mirror lacks the bodies of private circles, and its failing repair was reported.

**Fix.** The report omits a copy whose commits the governed ledger holds as station.

**Cost.** The repair of that copy still retries every 20 s.

**Test.** `recovery/recovered_realm_reported_stalled`.
