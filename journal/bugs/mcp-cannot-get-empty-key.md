# The MCP tool `get` could not read the empty key

**Found by** a model acting as tester, as a lead.

**How it showed.** `put` with `"key": ""` wrote a record, and `get` with that key failed with `invalid_request`.

**Cause.** An optional argument with the value `""` counted as absent.

**Fix.** `key` keeps that value.

**Cost.** None.

**Test.** `user::mcp::record_with_the_empty_key_is_readable`.
