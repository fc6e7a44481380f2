# A mirror sometimes kept its newest span until the periodic checkpoint

**Found by** a stressed run of `last_copies::no_node_drops_commits_that_the_station_has_lost`.

**How it showed.** A follower did not drop a realm in 1 of about 17,000 runs. A build that printed the ledger's state showed an unsaved seal and no unsaved bytes.

**Cause.** Only a checkpoint makes a sealed span releasable, and a mirror that is short of room wrote one only for unsaved bytes. A checkpoint between a write and its seal left none.

**Fix.** An unsaved seal causes that checkpoint too. The test is `commits_that_a_checkpoint_has_saved_before_their_seal_are_dropped`.

**Cost.** At most one checkpoint per span, as before.
