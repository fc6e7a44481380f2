# A lagging mirror said that a confirmed event did not exist

**Found by** a model acting as tester: `reads/lagging_mirror_denies_own_post`.

**How it showed.** After a confirmed `post`, `events --id` and `message redact` exited with status 4.

**Cause.** Every client took the node's `not_found` as final.

**Fix.** `get_event` of the three SDKs, which the commands and the MCP server use, then waits for the station's head and asks again. The console opens only events that it has listed.

**Cost.** The lookup of a missing event in another station's realm takes three more requests, and fails with `station_unavailable` after the retry timeout while that station is down.

**Tests.** The case, and `reads/lagging_mirror_denies_event_to_sdks`.
