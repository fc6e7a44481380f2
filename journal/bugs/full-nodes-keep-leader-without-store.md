# A leader without the store stayed the leader once its siblings were full

**Found by** a model, which repeated `archive/leader_without_store_stops_station` after a failure in CI. The case failed in 3 of 29 runs.

**How it showed.** Only the leader had lost the archive's store. Clients filled the disk budget of every node within the 5 to 10 s before its handover.
From then on it logged `this node cannot archive, and hands over leadership` with `no other voter is reachable`, and the station refused all content.

**Cause.** The handover considered only siblings with free disk space. A full sibling gets space only from archiving, which needs the handover.

**Fix.** While no quorum is writable, a full sibling with a current log qualifies too. Archive updates have high priority, so it can commit them, and it does not step down without a writable quorum.

**Test.** `full_voter_becomes_the_requested_leader_only_without_a_writable_quorum` in `realmlog-consensus`.

**Cost.** None.
