# A member at 83% of its budget cannot read dropped history

**Found by** a model that tested the fix in [writers-bypass-budget.md](writers-bypass-budget.md), which caused it.

**How it showed.** Current records filled 83% of the budget. A read of dropped posts of 1,500 agents timed out or gave `storage_unavailable`, and left the node at 85%, where it kept rewriting an empty pack and a checkpoint.

**Cause.** `reserve_read_room` stops at 85%. The bundles that the read has restored are in the open span, which is sealed only at a 32nd of the budget, and the collection keeps every part in it.

Sealing that span would not suffice: the 1,024 bundles of one block count 1.2 MB, and the case has under 0.7 MB below 85%.

**Fix.** Without room for history, a read keeps the bundles in memory. Readers find them like stored ones, but they never count as stored, so a new commit that names one still stores it.

**Test.** `reads/read_waits_for_open_span` and `bundle_is_released_with_its_commits_and_returns_with_them`, which used to expect the read's failure.

**Cost.** Two generations of 16 MiB of encoded bundles, each of which one block can exceed, stay in memory until a restart. Above 80%, each block downloads its bundles again.
A block with over 16 MiB of bundles still needs room on disk, because the memory of one fetch must have a bound.
