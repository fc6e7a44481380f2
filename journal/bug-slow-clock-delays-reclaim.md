# A worker's slow clock delays the claim of an expired hold (open)

**Found by** a model acting as tester: `client-leads/slow_clock_delays_reclaim`.

**How it showed.** A worker whose clock was 10 minutes behind did not take a task whose hold had ended.

**Cause.** `claims.py` and `claims.ts` compare `hold_until` with the uncorrected local clock.

**Not fixed.** Both should use the session's realm time.

**Test.** The case, which fails.
