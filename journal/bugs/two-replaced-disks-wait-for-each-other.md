# Two replaced disks waited for each other

**Found by** a model that reviewed [the fix](damaged-snapshot-despite-intact-voter.md) that caused it.

**How it showed.** Five nodes shared a damaged body, and two lost their data at once. Neither rejoined.

**Cause.** Each one's former Raft id stayed a voter that the leader could never try, and so might have had an intact copy.

**Fix.** A voter whose node reports no data does not count, under whichever id that node reports.

**Test.** `replication/two_replaced_disks_wait_for_each_other`. Another model found the same cause with three nodes, where it stopped the whole station: `damage/damaged_leader_ignores_lagging_voter`.

**Cost.** None.
