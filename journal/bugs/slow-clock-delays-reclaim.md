# A worker's slow clock delayed the claim of an expired hold

**Found by** a model acting as tester: `records/slow_clock_delays_reclaim`.

**How it showed.** A worker whose clock was 10 minutes behind did not take a task whose hold had ended.

**Cause.** `claims.py` and `claims.ts` compared `hold_until` with the uncorrected local clock.

**Fix.** Both use the session's realm time. `record claim` and `person offboard`, which judged existing holds by their own organization's time, now use the station's too.

**Cost.** A waiting worker reads the time when a record changes, at most once in 10 s.

**Test.** The case.
