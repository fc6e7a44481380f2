# A client's read went back behind its own subscription or write

**Found by** a model acting as tester: `reads/read_after_subscription` and `reads/realm_list_after_write`.

**Symptom.** After a failover, `get_record` gave a value older than one that the client's watch had delivered, and the Rust `claim_record` took a held record. `list_realms` showed a realm that the same client had left.

**Cause.** Stream events and realm lists neither raised nor checked the client's position.

**Fix.** In all three SDKs, events and progress messages raise `min_commit`, apart from the basis, which they do not supply. A new generation drops that value only if it is of the lost history. A list raises the positions too, and each realm that it shows too early, or lacks, is read again with `min_commit`. The Rust `claim_record` reaches the station's head first if the version is newer than its position.

**Cost.** One more read per such realm. A list now waits, or fails with `replica_behind`, if no node has reached a commit that the client has seen.

**Tests.** `sdk/behaviour/cases/positions.toml`, behind a proxy that imitates a lagging node.
