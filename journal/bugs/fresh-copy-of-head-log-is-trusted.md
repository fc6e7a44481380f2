# A copy of the log of heads proved that no commit was lost

**Found by** a model, while it reproduced [a fork](forked-transfer-has-two-stations.md).

**Symptom.** `identity/` was copied right after a commit, and moved back for a recovery in the same boot. A realm that had lost commits got no generation.

**Cause.** The node recognized a copy only by a change time more than 1 s from the last frame. Renaming the directory does not alter that time, and a busy station always has a frame that recent.

**Fix.** The frames also depend on the file's inode number.

**Cost.** The first start after the upgrade discards the file, which is complete again once the node is current.

**Tests.** `copy_that_was_made_right_after_a_write_is_incomplete` and `forks/unknown_successor_is_unreported`.
