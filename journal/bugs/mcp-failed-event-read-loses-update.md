# A failed MCP read of an event counted as a read

**Found by** a model acting as tester.

**Symptom.** After `get` with `event_id` and an invalid `offset`, `put` overwrote a value that the agent had never received.

**Cause.** The tool stored the version before it checked the offset, a regression of 1cc4882.

**Fix.** It renders the event first. The other tools render at offset 0, which cannot fail.

**Test.** `mcp/mcp_failed_event_read_loses_update`.
