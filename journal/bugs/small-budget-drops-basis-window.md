# A short `min_local_history` gives up valid bases (open)

**Found by** a model that read the documents.

**How it shows.** With `min_local_history` below 10 minutes and packs above an eighth of the budget, a station refuses a valid basis with `stale_basis`, and a mirror waits for a source to judge it.

**Cause.** Rules V6 and V7 need the event ids of the last 10 minutes, which the node has released to stay within its budget.

**Not fixed,** and no fix was attempted. A node whose budget cannot hold those ids must either refuse the writes or fetch the ids. The default of 15 minutes keeps them.

**Test.** `small_budget_needs_no_source_for_a_verdict`, which is expected to fail, shows the mirror's half.
