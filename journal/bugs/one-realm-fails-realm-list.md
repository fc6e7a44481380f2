# One unavailable realm failed a client's whole realm list

**Found by** a model acting as tester: `reads/known_realm_fails_realm_list` and `reads/lost_realm_fails_realm_list`. Regressions of b0c58b2.

**How it showed.** Every `list_realms` failed with `replica_behind` after 30 s in a client that knew a realm which the node could not serve, or which a recovery had lost.

**Cause.** All three SDKs read each known, unlisted realm with `min_commit`, and passed on the error.

**Fix.** They do not read the realms that an incomplete list omits. They first ask about a realm of their own station without `min_commit`, so a lost one is `unknown_realm` at once. After any other wait has timed out, later lists omit that realm and set `is_incomplete`.

**Cost.** One more read for an own realm that a list lacks. A mirror that stays behind a client's position still fails one list per realm.

**Test.** The two cases, which run the Python and TypeScript SDKs. The Rust change has no failing test of its own.
