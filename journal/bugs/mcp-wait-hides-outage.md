# The MCP tool `wait` hid an outage

**Found by** a model acting as tester: `mcp/mcp_wait_outage`.

**How it showed.** With its node down, `wait` returned no events and no `stale_reason`.

**Cause and fix.** The Rust SDK reported `reconnecting` only for a stream that had once opened. It now reports the first failure too. `wait` also ends with a page read, because a stream notices a silent node only after 9 s.

**Test.** The case, and the behaviour case "a stream that has never opened is stale".

**Cost.** A `wait` without an event makes one more request, and takes about 5 s longer if its node is silent.
