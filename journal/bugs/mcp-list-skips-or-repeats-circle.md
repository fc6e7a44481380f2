# The MCP tool `list` skipped or repeated a circle

**Found by** a model acting as tester.

**Symptom.** If an earlier circle was left or created between two pages, the second page started at the wrong circle.

**Cause.** The token held an index into the realm's circles.

**Fix.** It holds the next circle's id. If the caller has left that circle, the call fails with `invalid_cursor`, as it does for a realm.

**Cost.** None.

**Test.** `mcp/mcp_list_skips_or_repeats_circle`.
