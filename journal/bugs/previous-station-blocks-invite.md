# A station on 747dab0 blocked invitations at upgraded members

**Found by** a model acting as tester: `upgrade/previous_station_blocks_invite`. A regression of b0c58b2.

**How it showed.** `invite`, `circle create` and `record erase` always failed with `station_unavailable`.

**Cause.** They ask the station for its heads, and that build lacks the call. Only the request at a node's start had a fallback.

**Fix.** Both requests share the fallback, which searches for each realm's head on a majority of the station's nodes.

**Cost.** Each such command probes the mirrored realms of that station, at most 1,024. An offboarding stays unconfirmed for that station, which cannot list its realms.

**Test.** The case.
