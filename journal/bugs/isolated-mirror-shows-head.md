# A mirror without its station showed its head number to a non-member

**Found by** a model, while it fixed [errors-reveal-state.md](errors-reveal-state.md).

**How it showed.** While the station was down, a removed member got `not_realm_member` for a cursor up to the head, and `replica_behind` beyond it.

**Cause.** A commit that the mirror lacks can have added the person, so the read went on to the wait for its commit.

**Fix.** Such a read gets `replica_behind` for every commit number.

**Test.** `privacy/isolated_mirror_shows_head`.

**Cost.** While the station is unreachable, a removed member's client that names a commit retries, where it used to stop with `not_realm_member`.

**A left realm** gets the same answer while its station is silent, because that station confirms the copy when it returns (`transfer/left_realm_shows_last_commit`).

**A copy that no station can confirm** gives `not_realm_member` for every cursor. See [refusals-of-a-mirror.md](../refusals-of-a-mirror.md).
