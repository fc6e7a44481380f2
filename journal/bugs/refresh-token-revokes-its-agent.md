# A refresh token that nobody had replayed revoked its agent

**Found by** models that tested remote MCP under faults and with hosts' reported requests.

| Case | Cause | Fix |
|---|---|---|
| `mcp/repeated_refresh_revokes_agent` | Only the last use had its 60 s | The last 16 have, from the request's arrival by the station's clock |
| `mcp/failed_refresh_revokes_agent` | A refresh whose response was lost used the token up | The token works while its successor is unused. A late use replaces that successor: returning the same one would let a thief and the host both go on for ever |
| `mcp/recovery_revokes_refreshed_agent` | A generation above the stored one counted as a replay | It is accepted |
| `mcp/host_cannot_reconnect_after_key_replacement` | The token was refused before the client id, so hosts kept their registration | The answer is `invalid_client` |

The test "a replaced refresh token, or a revocation, ends the agent" replayed a token within its 60 s, against the promise. It now replays one that 16 later uses have displaced, and the tests of `oauth/rotation.rs` cover the time limit.

**Cost.** A thief of the last replaced token is now detected at the host's next refresh, within an hour, instead of at once.
