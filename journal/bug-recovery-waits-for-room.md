# A recovery never ended if record values filled 40% of the budget

**Found by** a model that tested the fix in [bug-writers-bypass-budget.md](bug-writers-bypass-budget.md), which caused it.

**How it showed.** With 54 MB of records in a budget of 128 MiB, `station recover` failed and the station served no reads.

**Cause.** If a member has dropped a realm's first commits, the recovery copies them from the governed ledger into the mirror. That copy waited at 80% of the budget for the mirror to drop, but a mirror drops no current record value.

**Fix.** After one timeout, the rest of the copy has the limit of live commits, 95%. Beyond that the mirror would not take the members' commits either.

**Test.** `archive/recovery_waits_for_room`. `archive/recovery_exceeds_budget` checks that the budget still holds.

**Cost.** Such a realm's recovery waits 10 s, and the node logs once that its budget is used up.

**Open.** `archive/recovery_needs_records_twice`: if the second copy of the values does not fit below 95%, the recovery stalls, and `station recover` names a member instead of the budget.
A fix would have to verify the members' commits on top of the governed ledger, without the mirror. None was attempted.
