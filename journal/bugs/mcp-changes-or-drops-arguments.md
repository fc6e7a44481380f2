# MCP rounded numbers and dropped calls

**Found by** models acting as testers: `mcp/mcp_rounds_numbers` and `mcp/mcp_drops_unparsable_call`.

**How it showed.** `put` stored `123456789012345678901234` as `1.2345678901234567e+23`. A call with an unpaired surrogate, or JSON nested 130 deep, got no response.

**Cause.** rmcp parses each line into `serde_json::Value`, and ignores a line with a syntax error.

**Fix.** `mcp/input.rs` rewrites each line first, so that an argument that is not a valid string reaches the tool as its JSON text. An unpaired surrogate gives `invalid_request`. Any other unparsable request with an id gets a JSON-RPC error.

**Cost.** A line is parsed several times. A JSON value keeps its key order, which used to be sorted. A line that is not JSON has no id, and still gets no response.

**Test.** `user::mcp::mcp_keeps_json_text_and_answers_every_request`, and both cases.
