# A member without memory for a realm served redacted bodies, also to removed persons

**Found by** a model that tested the [state budget](../state-budget.md), with nodes that read a small `MemTotal`.

**Symptom.** A partner's realm passed 10/16 of the member's room. The member stopped before the next put, and went on answering from that head for good. A message that the owner then redacted stayed `available`, to a person whom the realm had removed, and stayed in the files.

**Cause.** Only a lack of disk space made a realm [paused](../../docs/peer-limits.md#paused-realms). A lack of memory failed the run or page, and told nothing else.

**Fix.** That failure pauses the realm at its stored head: the node reads the missed commits, carries out their redactions, and serves no body after 10 s. Pulls go on, and the first that succeeds ends the pause. Only the station's or a sibling's claim counts as a missed commit. A state that could not be loaded used to make the scan skip its page; it is now an error, and the page is read again.

The first fix failed with three nodes: a follower gets commits only through its gateway, so it never attempts the refused one. The gateway now announces `Heads { Refused }`, and the follower pauses too. That also covers a follower with a larger disk budget or quota than its gateway, which had the same bug.

**Rejected.** Judging missed record writes, as a pause for disk space does. It loads the whole state for every page, which would keep the memory from the realms that can advance. The scan uses the partial state, and [a second one](realm-without-memory-keeps-erased-value.md) judges record writes when a redaction needs that.

**Cost.** Such a realm's bodies and records cannot be read at that node, where old ones could.

**Tests.** `deletion/realm_without_memory_serves_redacted_body` and `deletion/follower_of_full_leader_serves_redacted_body`.
