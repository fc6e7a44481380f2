# A skip gave up the bodies of a node that had missed the invitation

**Found by** a model acting as tester, in a review of 4c5bee0.

**Symptom.** The former station's only survivor had stopped before the new station's organization was invited. `--skip-bodies` gave up two private bodies that this running node held.

**Cause.** The node denied every body to an organization without a member in its outdated state.

**Fix.** A node that governs the realm gives such a caller no denial, so the skip waits and names the node.

**Cost.** The skip [also waited](skip-waits-for-node-without-body.md) for such a node if it lacked the body.

**Test.** `recovery_bodies/skip_misses_former_node_before_invitation`.

**What remains.** A survivor on 0.2.0 still denies the bodies. Upgrade it before the skip.
