# A snapshot of 0.3.0 or a removed node's server erased bodies in the live archive

**Found by** a model acting as tester.

| Case | Cause |
|---|---|
| `upgrade/snapshot_of_0_3_0_erases_live_archive` | A node without a marker marked itself |
| `archive/removed_node_trial_erases_live_archive`, `archive/replaced_node_trial_erases_live_archive` | A marker, and a backup's record of instances, outlasted the node's membership and each recovery |
| `upgrade/lost_first_upgraded_node_stops_archiving` | Only the first upgraded node marked itself, and the command refused the followers of a half-upgraded station |

**Fix and cost.** [The second rule](../archive-ownership.md#the-second-rule).

**Tests.** These cases. The last one now runs the upgrade step: its two upgraded nodes cannot be told from snapshots, which the first case forbids to erase.
