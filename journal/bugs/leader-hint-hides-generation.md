# The leader hint sent the read of the generation to a node that lacked it

**Found by** a model that ran SDK clients through recoveries that lose commits, and checked that no cursor names two events. The test is `generations/leader_hint_hides_generation`.

**How it showed.** A member's client got a receipt with the cursor of a lost commit, just after the recovery. In the case, its next put expects that lost commit's version, commits, and replaces a confirmed value.

**Cause.** Only the node that returns a receipt asks the station for the generation, so a client must read the head from that node. The SDKs read it from their preferred node, which a follower's `realmlog-leader` header has just changed. While the leader's mirror lacks the succession, it answers with the old generation.

**Fix.** The read names the certificate in the header `realmlog-certificate`, and whichever node gets it first obtains the hint, as for a receipt. Released nodes ignore a header, and would refuse a query parameter. Pinning the read to one node would miss a restart of that node and any load balancer. `/station-head` needs no new field, but waits for the whole backlog.

**Cost.** One call to the station per node, realm and key. Clients and nodes of earlier releases keep the bug.
