# An interrupted key installation passed `doctor` and blocked `node remove`

**Found by** a model acting as tester, as two leads. Another reproduced them.

**How it showed.** With a new station key on one follower only, `doctor` exited with 0, although other organizations refuse the leader's key from then on.
If that follower was lost, `install-key` demanded its removal, and `node remove` demanded the key.

**Cause.** No check compared a node's key with the directory's or the committed one. `node remove` did change the Raft group, but only the new key can sign the directory entry, from which `install-key` takes the nodes.

**Fix.** `doctor` fails on both differences. In that state `install-key` leaves out the nodes that have left the Raft group, and the leader then removes them from the directory.
`node remove` still exits with an error, because the directory lists the node until then, and names that step.

**Test.** `operator/interrupted_key_installation`.

**Open.** A model that reviewed the fix found that the remedy fails if the lost node led. The survivors then refuse each other's old key, so `node remove` has no majority, and `install-key` demands the removal first.
`install-key --local` on each survivor repairs it. No fix was tried. `known/lost_leader_with_new_key_blocks_remedy` is expected to fail.
