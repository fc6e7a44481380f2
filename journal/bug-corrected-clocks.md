# Corrected clocks left station time wrong

**Found by** a model acting as tester.

**Symptom.** After a corrected jump of 23 hours, one of 46 hours entered station time.

**Cause.** The jump filter's reference only rose.

**Fix.** The reference follows a correction back, as far as its first reading or what station time has followed.

**Open.** No fix was tried for `known/clock_jump_freezes_holds` and `known/start_with_wrong_clock_expires_grants`.

**Cost.** None.

**Test.** `core/clock_jump_after_corrected_jump`.
