# A member at 83% of its budget never closes a gap of one commit

**Found by** a model that tested the fix in [bug-writers-bypass-budget.md](bug-writers-bypass-budget.md), which widened it.

**How it showed.** The member could drop nothing, and missed a commit from 130 new agents. Its reads then gave `replica_behind`.

**Cause.** A page's evidence counts 1,200 bytes for each object. From 110 objects it exceeds `MAX_LIVE_PAGE_BYTES` and gets the limit of 80%, although the page itself has that of 95%. A single commit above that size stalls the same way, in version 0.2.0 too.

**Open.** `archive/small_gap_waits_for_evidence_room` shows it. No fix was attempted. Evidence should get the limit of its page.
