# A named MCP server's claim ignored its evicted listing

- **Found by:** a model, by reading.
- **How it showed:** A server with `--worker` listed a key as absent, 1,030 other names evicted the listing, and another worker created the record. The server's claim succeeded.
- **Cause:** `check_claim_listings` discarded every unknown head for a server. Only for a server without a name are those the listings of others.
- **Fix:** A named server keeps unknown heads, so the claim fails once.
- **Test:** `tests/cases/mcp/mcp_claim_ignores_evicted_listing.py`.
