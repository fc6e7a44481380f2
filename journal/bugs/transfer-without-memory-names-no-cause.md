# A transfer to a station without memory named no cause

**Found by** a model acting as tester: `transfer/transfer_without_memory_names_no_cause`.

**How it showed.** `realm transfer` failed after 30 s with "has copied no commit".

**Cause.** The copy takes its commits from the next station's mirror. That was paused, so the copy waited without a failure to report.

**Fix.** The copy's progress names the mirror's pause, for memory or disk space. The transfer still waits 30 s, in which room can become free.

**Cost.** None.
