# A node never rejoined once the leader's ledger took over 30 s to verify

**Found by** a model acting as tester, which delayed the leader's reads (`damage/slow_snapshot_check_blocks_rejoin`).

**How it showed.** Complete transfers repeated, and the node stayed a learner.

**Cause.** The leader sent nothing while it verified the files between the last chunk and the installation. The receiver deletes a transfer that is idle for 30 s.

**Fix.** The leader sends an empty chunk every 5 s while it verifies. Earlier versions accept that. `Begin` would not do: after a discard it opens an empty transfer under the same id.

**Cost.** None.

**Test.** `transfer_survives_a_verification_that_exceeds_the_idle_timeout`.
