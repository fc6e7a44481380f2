# `node remove` on a joining node left a hidden voter

**Found by** a model acting as tester.

**Symptom.** The command succeeded, and `node status` and `doctor` showed three healthy nodes. The Raft group had four voters, so one restart stopped the station.

**Cause.** A node without a replica removed the node only from the directory, which is meant for a recovery, although the station had a leader.

**Fix.** That path now requires that the node hears of neither a leader nor a running majority for 3 s, and the command says that it changed only the directory. A node that is cut off cannot tell its state from a lost station, so `doctor` and `node status` report a Raft member that the directory lacks.

**Cost.** `node remove` before a recovery takes 3 s.

**Test.** `replication/joining_node_removes_no_voter` and `replication/isolated_removal_hides_voter`.
