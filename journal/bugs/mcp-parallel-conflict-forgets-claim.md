# The conflict of a parallel MCP call cleared a confirmed claim

**Found by** a model reviewing 5e2fff9, which caused it: `mcp/mcp_parallel_conflict_forgets_claim`.

**How it showed.** One of two parallel extensions succeeded, and the next extension found no claim.

**Cause.** The losing call compared with the state at its arrival, but applied its conflict to the winner's entry.

**Fix.** A conflict changes no entry whose version another call has replaced since.

**Cost.** None.

**Test.** The case.
