# A leader without a majority blocked every election

**Found by** a model acting as tester: `replication/leader_without_majority_blocks_election`.

**How it showed.** With one of five nodes down, the leader kept its link to only one follower. The three connected followers elected nobody.

**Cause.** The leader stopped reporting itself as the leader, but its heartbeats went on renewing that follower's lease. raft-rs would have made it step down in a tick, and it is never ticked.

**Fix.** A leader that reaches no quorum sends no heartbeats. It keeps its ballot, so a majority that returns without having elected another needs no election.

**Tests.** The case, and `leader_with_one_follower_of_four_does_not_block_an_election`.
