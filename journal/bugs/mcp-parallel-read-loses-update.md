# An MCP `put` followed a read that arrived after it

**Found by** a model acting as tester: `mcp/mcp_parallel_read_loses_update`.

**How it showed.** A host sent `put` and then `read` without waiting. The `put` expected the version that the `read` found, and overwrote a value that the agent had not seen.

**Cause.** `put` and `claim` looked up the remembered version after they had resolved the circle.

**Fix.** A call that writes sees the read states as of its arrival: a concurrent read or write first saves the state that it replaces for each such call.

**Cost.** Of two parallel puts of one record that was read, the second always fails with `version_conflict`.

**Test.** The case.
