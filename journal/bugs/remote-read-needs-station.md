# Remote MCP could not read a realm without its station

**Found by** the tester of a fix, before any release had the bug.

**Symptom.** `get` failed after 30 s while the station of the realm was down.

**Cause.** To show an agent its own writes at any instance, each read waited for the head of the station.

**Fix.** A read goes on without that head if the station is unreachable after 5 s. It can then miss a write that its node has not received.

**Test.** `mcp/remote_read_needs_partner_station`.
