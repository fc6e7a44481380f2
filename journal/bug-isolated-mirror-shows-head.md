# A mirror without its station showed its head number to a non-member (partly open)

**Found by** a model, while it fixed [bug-errors-reveal-state.md](bug-errors-reveal-state.md).

**How it showed.** While the station was down, a removed member got `not_realm_member` for a cursor up to the head, and `replica_behind` beyond it.

**Cause.** A commit that the mirror lacks can have added the person, so the read went on to the wait for its commit.

**Fix.** Such a read gets `replica_behind` for every commit number.

**Test.** `client-leads/isolated_mirror_shows_head`.

**Cost.** While the station is unreachable, a removed member's client that names a commit retries, where it used to stop with `not_realm_member`.

**Open.** A realm that is stopped on the node, or that its organization has left, keeps the old answers: no retry could confirm its head, so the client would retry for ever. `client-leads/left_realm_shows_last_commit` shows it, and is expected to fail.
