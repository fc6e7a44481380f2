# A member at 83% of its budget never closes a gap of one commit

**Found by** a model that tested the fix in [writers-bypass-budget.md](writers-bypass-budget.md), which widened it.

**How it showed.** The member could drop nothing, and missed a commit from 130 new agents. Its reads then gave `replica_behind`.

**Cause.** A page's evidence counts 1,200 bytes for each object. From 110 objects it exceeds `MAX_LIVE_PAGE_BYTES` and gets the limit of 80%, although the page itself has that of 95%. A single commit above that size stalls the same way, in version 0.2.0 too.

**Fix.** A station whose history has waited 10 s above 80% is treated like one that was paused: its pages and their evidence use its share, if they fit below 90%. Giving evidence the limit of its page would have left larger commits and longer gaps stalled.

**Test.** `disk/small_gap_waits_for_evidence_room` and `missed_commits_use_the_share_if_the_mirror_can_drop_nothing`.

**Cost.** Such a gap closes after 10 s, where 0.2.0 closed the small one at once. A join or refill that can drop nothing stops at about 85% instead of 80%.
