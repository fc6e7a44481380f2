# A rolled-back node won an election although the commit's holder was running

**Found by** a model that ran `three_nodes_keep_one_history` with slow fsyncs: "a read was stale" in 12 of 134 runs.

**Cause.** Only the staleness counter could expose a rollback, and a sibling stores that counter only with its *next* batch. A leader sends entries before its own fsync, so their headers carry its earlier counter.
The follower's batch therefore makes the entries durable together with the counter from before them. The later counter arrives with the commit index, stays in memory, and is lost in a power loss.
The same holds for a leader and its follower's acknowledgement. A build that logged each opened log showed it in four of the five failures that were read, for example:

| Node | Last index | Counter of node 0 |
|---|---|---|
| 0, the rolled-back leader | 6 | 830726907553 |
| 2, after its power loss | 13 | 830726907553 |

Node 2 had no proof, and refused its vote. Nodes 0 and 1 were a majority without it. The check for silent voters did not run either, because node 2 was not silent.

**Fix.** The holder's log is the evidence that survives. Until a started replica has an entry of the current leader, it votes only for a log that is as long as every voter's, and adopts the highest ballot in those logs.
[The design note](../rollback-check.md#comparing-logs-after-a-start) has the argument and the timeouts. No message has changed, so it also works beside nodes of 0.3.0.

The first version kept one time of last connection for all awaited voters. A node's own candidacy, which waits for its connected sibling, then kept it from voting for that sibling for 20 s.
The control of `node_snapshot_loses_archived_commit` showed that. Each voter has its own time (`restarted_nodes_with_unequal_logs_wait_only_briefly_for_a_disconnected_voter`).

**Cost.** While a voter is down, a restarted node follows a leader 1 s later, and votes 3 s later.

**Tests.** The unchanged schedule with fsyncs of up to 250 ms failed in 15 of 60 runs without the fix, and in 0 of 60 with it.
`rolled_back_node_votes_for_no_log_that_is_behind_a_running_voter` and `rolled_back_node_waits_for_a_voter_that_is_starting` lose the commit without it.
