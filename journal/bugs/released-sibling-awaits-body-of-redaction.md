# A released sibling waited for the erased body of a redaction

**Found by** a model acting as tester. [The erasure of such bodies](body-of-other-action.md), 452194df, caused it.

**How it showed.** During a rolling upgrade, a station's node of 6391ee76 or e6fd68b1 installed the snapshot of an upgraded sibling that had erased a redaction's body. It answered 503 `replica_behind` for that realm's later events, also as the leader, until its own upgrade.

**Cause.** The released ledger reads a completely erased body that no redaction names as `unavailable`, and a governed ledger never fetches it.

**Fix.** A governed ledger erases such a body only from state-machine level 7, which the log raises once every node is upgraded. The state machine enables that where it enables revocation segments: at the raise, at a restart and after a snapshot. A mirror erases it at once, as before, because a released follower reads it as `gone`.

**Test.** `upgrade/released_sibling_awaits_body_of_redaction`.

**Cost.** A body that commits during the rolling upgrade stays in the station's files, like one that an earlier release has stored (the known issue `redaction_body`). No read serves it.
