# A read during a claim returned a value older than the claim

**Found by** a model acting as tester: `records/claimed_record_reads_stale` and `records/held_record_loses_own_update`.

**How it showed.** A named worker ran `record claim`, `get` and `put` in a member organization. The `get` reached a mirror that lagged, and the `put` erased a confirmed update.

**Cause.** Each command is a new process without `min_commit`, and a read during a claim keeps the claim's version.

**Fix.** If `record get` or `record list` returns a version before the worker's claim, the command waits until the node has the claim's commit and reads again. The SDKs and the MCP server
have the claim in their `min_commit`, and the console does not write.

**Cost.** Such a read fails with `replica_behind` if no node catches up within the retry timeout. It needs no answer from the station.

**Tests.** The cases.
