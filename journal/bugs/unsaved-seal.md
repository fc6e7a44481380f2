# An idle station never released its last span

**Found by** CI, as `format::volumes_of_this_build_open`, and traced by a tester in starved runs.

**Symptom.** A follower whose budget was lowered stayed above it and was never ready. The test timed out in about a fifth of starved runs.

**Cause.** A release sees only the spans of the last checkpoint. The maintenance thread can seal a span after it, and the governed ledger wrote no checkpoint at an unchanged Raft index.

**Fix.** An unsaved seal makes a checkpoint urgent from 50% of the budget, where releases begin, and an urgent checkpoint runs at an unchanged index. The store counts its saved seals in memory, because the poll runs on the runtime's thread and must not wait for the manifest's lock.

**Tests.** `disk/follower_ignores_lowered_budget`, `format::volumes_of_this_build_open`.

**Cost.** Between 50% and 60% of the budget, up to one more checkpoint per span.
