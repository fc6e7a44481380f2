# A removed node or a copy became a voter

**Found by** a model acting as tester (`replication/removed_node_votes_again`). That a copy can replace a stopped original was a known issue.

**How it showed.** After `node remove 2`, the next join got index 2. The removed machine, if it ran before the new one, became that voter, copied the station's data and served later posts.

**Cause.** The leader gave a Raft id to any recovering process that claimed a member's index. Each such process has the station key.

**Fix.** A node ignores the report of a recovering sibling until that process has answered at the index's published address. Neither a leader nor a recovery can then make it a voter.
`doctor` names a connected process that fails this probe. A sibling that refuses a copy now tells the original, whose `doctor` names it too.

Never reusing an index was rejected: it covers neither a copy, nor a replaced server, nor a node that an earlier release has removed.

**Tests.** That case, `replication/running_removed_node_votes_again` and `replication/copy_replaces_stopped_node`, which all fail without the fix.
`operator_routes::siblings_refuse_and_report_a_running_copy_of_a_node_but_not_its_restart` checks the original's report.

**Cost.** A node whose siblings cannot reach its published address does not join or rejoin until `node set-address` corrects it. Transport channel 3 is new; earlier releases drop its frames.

A process that is started at the published address itself counts as that node. A thief of the station key is stopped only by a rotation.
