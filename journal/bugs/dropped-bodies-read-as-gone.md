# Dropped messages read as gone after a removal and a new invitation

**Found by** a model acting as tester.

**How it showed.** A member fetched dropped history while its person was removed from a circle and invited again. The circle's messages read `gone` for 30 s, although the station had them.

**Cause.** The fetch compared only the entitled circles before and after, so it took the station's refusal for a loss.

**Fix.** It calls `confirm_denials`, as the repair of missing bodies does, which scans the commits in between for a removal or a transfer.

**Test.** `reads/dropped_bodies_read_as_gone`.

**Cost.** A read that needs a denial and overlaps such a commit fails with the retryable `storage_unavailable`.
