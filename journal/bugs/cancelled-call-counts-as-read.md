# A cancelled MCP call counted as a read

**Found by** a model acting as tester: `records/cancelled_wait_loses_update`.

**How it showed.** After the host cancelled a `wait`, the agent's `put` overwrote a value that it had never seen.

**Cause.** The call kept running and recorded the event, whose result was dropped. A `list` that failed on a later page had recorded its earlier pages too.

**Fix.** A cancelled read-only call stops. A cancellation that arrives after the response, for one of the last 256 calls that read records, makes writes of those records fail
until they are read again. A listing records its reads at its end.

**Not fixable.** A host that drops a result without sending a cancellation looks like one that used it.

**Test.** `mcp::result_of_a_cancelled_call_does_not_count_as_read`, and the case.
