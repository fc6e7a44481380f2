# A delayed request undid a later label or display name

**Found by** a model acting as tester: `persons/delayed_name_reverts`.

**How it showed.** The first copy of a retried request for the name `old` arrived after the name had been set to `new`, and restored `old`.

**Cause.** The requests had no version, and clients retried them as idempotent.

**Fix.** Clients read `GET /v1/name-version` and send it as `?version=`. A node skips a request whose name has changed since. The two changes overlapped, so ordering the skipped one first is valid. No stored format changes.

**Cost.** One more request per change. An earlier client or node still has the bug: a new client omits the version if the route is missing, and an earlier node ignores it.

**Test.** `sdk/behaviour/cases/name_changes.toml` for the three SDKs, and the case. The case matched the path with its query, so it now strips the query and fails unless it has delayed both requests.
