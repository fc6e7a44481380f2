# `--skip-bodies` misses a body that one node holds

**Found by** a model that tested the fixes of transfers. The realm opens without a body that a member holds on a node other than its gateway.

**Cause.** `maintenance/transfer_bodies.rs` asks only each member's gateway. A recovery asks every node, and this path should too. No fix has been tried.

**Test.** `recovery_bodies/skip_misses_body_of_one_node`, expected to fail.

**Since then.** `recovery_bodies/skip_misses_body_of_one_node` passes, and is no longer expected to fail.
