# A replaced disk serves no realm whose station is unreachable (open)

**Found by** reading a documented caveat. A model acting as tester showed it with `replication/replaced_disk_without_station`.

**How it showed.** The node answers `replica_behind` while both siblings serve the realm.

**Cause.** Its floors were on the lost disk, and only the station's head bounds them.

**Not fixed.** Two designs were considered, and neither was built. The siblings' heads are no bound: a node can fetch and serve a commit that no sibling has, so taking them would turn a refusal into a wrong answer.
Storing each floor on a majority before the answer leaves is exact. It needs a new replicated record with its own completeness rules, and a round between siblings for each read of a new commit.

**Test.** The case, which fails.
