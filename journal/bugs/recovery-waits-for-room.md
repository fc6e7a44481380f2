# A recovery never ended if record values filled 40% of the budget

**Found by** a model that tested the fix in [writers-bypass-budget.md](writers-bypass-budget.md), which caused it.

**How it showed.** With 54 MB of records in a budget of 128 MiB, `station recover` failed and the station served no reads.

**Cause.** If a member has dropped a realm's first commits, the recovery copies them from the governed ledger into the mirror. That copy waited at 80% of the budget for the mirror to drop, but a mirror drops no current record value.

**Fix.** After one timeout, the rest of the copy has the limit of live commits, 95%. Beyond that the mirror would not take the members' commits either.

**Test.** `recovery/recovery_waits_for_room`. `recovery/recovery_exceeds_budget` checks that the budget still holds.

**Cost.** Such a realm's recovery waits 10 s, and the node logs once that its budget is used up.

**Values that do not fit twice.** `recovery/recovery_needs_records_twice` still stalled at 95%. A tester (a model) then showed the same stall in a replay from a member (`recovery/recovery_replay_waits_for_room`),
and that an idle realm's copy filled the budget after the recovery (`recovery/recovery_copy_fills_budget`). A mirror that is short of room now drops the current values of its own station's realm too,
in the commits that the governed ledger holds. The mirror marks such a copy like an abandoned one. So if the lost commits have transferred the realm away, it is replayed from the new station after the release.

**Young commits.** A copy of commits younger than `min_local_history` waited for that age, at 95% of the budget (`recovery/recovery_copy_waits_for_history_age`).
The governed ledger holds those commits, so the mirror now drops them at any age (`mirror_drops_young_commits_that_the_governed_ledger_holds` in `realmlog-ledger`).
`station recover` had suggested `--skip-unreachable` for the running member. While the leader's disk is full, it now says so instead (`recovery/full_station_advises_skip`).
