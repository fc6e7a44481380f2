# An SDK's revocation of a single grant left the key's other grant

**Found by** a model's review of `grant move`.

**Cause.** `grant move` gives a key a second grant, and only the command looked for it.

**Fix.** All three SDKs revoke every live grant of that agent and key, and the command uses the Rust SDK's search.

**Cost.** The call lists the visible agents' grants first.

**Tests.** `successors/moved_key_outlives_sdk_revocation`, and for the Rust search the other `successors/moved_key_outlives_*`.
