# Mirrors dropped the last copy of history

**Found by** models acting as testers: `reads/gateway_restart_drops_last_copy`, `replication/replaced_node_drops_realm_of_removal` and `recovery_archive/dropped_commits_lost_in_restore`.

| How it showed | Cause | Fix |
|---|---|---|
| During a station's recovery, a member's followers and then its restarted gateway dropped the lost commits | Only the gateway's memory knew that the station was behind | The gateway tells its siblings. Nothing of a station is dropped before it has listed its heads in the current session, or while it does not sign |
| Nodes with new disks dropped, one after the other, a realm from which the organization had been removed | The half-replayed state still showed it as a member | Each node tells its siblings which commits it keeps for that reason |
| A member at 70% of its budget dropped commits that the station had neither archived nor backed up | A connection to the station was the only condition | The station announces how far it has archived. Those commits go first, and the others only from 80%, where writers begin to wait |

All three use one new frame, `DroppingSummary` on channel 38. Asking the station about each realm before each drop would need no state, but thousands of requests per span.

**Cost.** A node that mirrors stations without an archive fills up to 80% of its budget instead of 60%, and so warns. The sweep of archived commits rewrites the others once.
With an older gateway or sibling, a node knows only what it knew before.

**Tests.** `last_copies` in `realmlog-federation`. Each of its three tests fails when the policy ignores the summaries.

## What has no fix

A finite disk cannot hold all history of a station that never archives. A member that refused to drop it would let any other organization stop all its mirrors, so at 80% it still does.
A backup cannot count instead: the station does not know whether it is kept, or which one will be restored.

For the same reason a member cannot both drop history and be sure that the station will serve it later. No check at the time of the drop binds a station that withholds it afterwards.
`kept_realms` and audit exports are the remedy.
