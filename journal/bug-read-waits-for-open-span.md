# A member at 83% of its budget cannot read dropped history

**Found by** a model that tested the fix in [bug-writers-bypass-budget.md](bug-writers-bypass-budget.md), which caused it.

**How it showed.** Current records filled 83% of the budget. A read of dropped posts of 1,500 agents timed out or gave `storage_unavailable`, and left the node at 85%, where it kept rewriting an empty pack and a checkpoint.

**Cause.** `reserve_read_room` stops at 85%. The bundles that the read has restored are in the open span, which is sealed only at a 32nd of the budget, and the collection keeps every part in it.

**Open.** `archive/read_waits_for_open_span` shows it. No fix was attempted. The span should be sealed while a writer waits for room. The limit stays, because without it reads exceeded the budget.
