# Nodes that all moved do not find each other

**Found by** a model acting as tester.

**Symptom.** All nodes get new peer addresses, each runs `node set-address` for itself, and the station does not become ready.

**Cause.** No node knows a working address of a sibling.

**Open.** No fix was implemented: the nodes would have to learn the addresses from another party. Running `set-address` for every node on one of them repairs it.

**Test.** `operations/moved_nodes_do_not_find_each_other` is expected to fail.

**Checked by** another model: there is no fix for that case, which has one organization. No node knows an address at which anything listens, and `node status --wait` fails visibly.
The argument does not cover an organization with a reachable partner. Each node could leave its new address there, as a hint that the TLS handshake then verifies. That fix is not built, so this part stays an open bug.
