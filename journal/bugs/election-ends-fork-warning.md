# An election ended the leader's warning of a forked transfer

**Found by** a model acting as tester. A regression of b612bbb; 3790743 warns on no node of that station.

**Symptom.** The new station's leader warned of the fork and was stopped. `doctor` then passed the realms on the next leader.

**Cause.** Only the leader that received the proof stores it. Forwarding it would stop a sibling that is replaying the former tenure.

**Fix.** That leader also replicates a mark, which `doctor` reads on every node.

**Cost.** One mark per forked realm. While a node of the station runs 0.2.0 there is none.

**Test.** `forks/election_ends_fork_warning`.
