# A former station's replay relies on the station before it

**Found by** a model acting as tester. The case also fails on 04353110, so 9b210089 is incomplete.

**How it showed.** A realm moves from alpha, which has no member, to beta and then to gamma, whose backup precedes that. beta's node replays the realm with a small budget, and drops alpha's tenure, which gamma's backup lacks. That breaks the rule of docs/dropping.md, on which OPS-6 rests. The case shows the drop, and restores nothing.

**Cause.** alpha announces beta as the next station for good. `follow_transfers` takes the own organization in a chain for a recovery, and returns alpha's time. That coverage also prevents the search for the later station.

**Fix.** It returns `None` there if the mirror's head precedes the end of a tenure that the own station has released. That starts the search for the later station. The released realms are copied once per second, since the caller holds the mirror's lock.

**A second path** failed 1 of 10 starved runs with only that change. By reading: at the transfer to the own station, where alpha's log ends, `can_fetch_from_former_station` took the replay for an import that alpha still backs. It now has the same condition.

The case at first took a body that had yet to arrive for a dropped one, since alpha's pages have no bodies. It now waits for the body, and failed 2 of 3 runs without the fix.

**Cost.** By reading, such a replay also waits while the realm is returning to the own station without a prior copy, if it exceeds the budget.

**Test.** `recovery_archive/intermediate_station_drops_first_tenure`.
