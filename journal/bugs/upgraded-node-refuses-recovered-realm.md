# Upgraded nodes refused every realm with a generation

**Found by** a model acting as tester: `upgrade/upgraded_node_refuses_recovered_realm`, which is also the test.

**How it showed.** While one sibling ran 0.1, the upgraded nodes answered `replica_behind`. No node served the realm while the last one restarted.

**Cause.** Reads waited until the generation was stored, which needs every node to be upgraded.

**Fix.** Until then the question stays in the background, and the node gives plain tokens like its sibling, as `reads.md` says.

**Cost.** Those tokens end with the upgrade, like the sibling's.

**No fix.** A node that still runs 0.1 accepts tokens of a lost history, and orders a repeated request by its own rules. Only its upgrade changes that.
