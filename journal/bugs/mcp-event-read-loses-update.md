# An MCP `get` by event id counted as no read

**Found by** a model acting as tester.

**How it showed.** `get` with `event_id` showed a record's value, and the next `put` overwrote another's newer value.

**Cause.** That branch of the tool stored no version, so the `put` expected any.

**Fix.** It counts the event as a read, as `read` and `wait` do.

**Cost.** After reading an older version by its id, a `put` conflicts until the record is read again.

**Test.** `mcp/mcp_event_read_loses_update`.
