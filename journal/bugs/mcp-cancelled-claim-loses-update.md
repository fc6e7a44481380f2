# A cancelled MCP `claim` counted as a read

**Found by** a model acting as tester.

**How it showed.** The next `put` replaced a value that only the dropped result had held.

**Cause.** A cancellation undid reads only, and a claim is stored as a write.

**Fix.** A cancellation also makes the version of a claim unknown. An extension of the remembered claim returns no new value, and keeps its version.

**Cost.** The hold stays until it ends, or until the agent reads and writes the record.

**Test.** `mcp/mcp_cancelled_claim_loses_update`.
