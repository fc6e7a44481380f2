# One slow commit ended `station recover`

**Found by** an error of `retention/recovery_shortens_retention_of_joined_nodes` on an overloaded machine.

**How it showed.** The command exited with 6, `this organization's leader did not answer in time`, about 4 s after the new key had committed. A repetition would have continued.

**Cause.** The command picks its node before there is a leader, so that is usually a follower, which gives a forwarded request 4 s. The member list, the skips and the reopening were each sent once.

**Fix.** These requests are idempotent, and are repeated for 30 s while the station is unavailable.

**Test.** `recovery/slow_commit_fails_recovery`.
