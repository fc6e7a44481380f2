# The MCP tool `list` stopped at an erased record

**Found by** a model acting as tester.

**Symptom.** Its own `next` value gave `invalid_cursor`.

**Cause.** When a result filled up within a page, the tool used the last put's id as the token. An erased put has no key to continue from.

**Fix.** The tool requests the shorter page again and returns the node's token.

**Cost.** One more request per full result.

**Test.** `mcp/mcp_listing_stops_at_erased_record`.
