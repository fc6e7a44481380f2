# An interrupted key installation passed `doctor` and blocked `node remove`

**Found by** a model acting as tester, as two leads. Another reproduced them.

**How it showed.** With a new station key on one follower only, `doctor` exited with 0, although other organizations refuse the leader's key from then on.
If that follower was lost, `install-key` demanded its removal, and `node remove` demanded the key.

**Cause.** No check compared a node's key with the directory's or the committed one. `node remove` did change the Raft group, but only the new key can sign the directory entry, from which `install-key` takes the nodes.

**Fix.** `doctor` fails on both differences. In that state `install-key` leaves out the nodes that have left the Raft group, and the leader then removes them from the directory.
`node remove` still exits with an error, because the directory lists the node until then, and names that step.

**Test.** `operations/interrupted_key_installation`.

**If the lost node led.** A model that reviewed the fix found that the remedy failed then. The survivors refuse each other's old key, so `node remove` had no majority, and `install-key` demanded the removal first.
Now `install-key` skips and names an unreachable minority if there is no leader, and the directory already has the key's epoch while the local node does not. `node remove` works afterwards.
`operations/lost_leader_with_new_key_blocks_remedy` failed without that.

**A regression, open at the time** of the fix for a lost leader, found by another model. `install-key` compares only epochs, so it installs a different key of the committed epoch and exits with 0, although the station signs nothing.
The fix stays, because without it the right key cannot be installed either. `operations/second_key_of_epoch_is_installed` is expected to fail.

**Since then.** `operations/second_key_of_epoch_is_installed` passes, and is no longer expected to fail.
