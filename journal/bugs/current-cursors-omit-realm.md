# A stream that should start now replayed a realm's history

**Found by** a model acting as tester, by reading. A model acting as developer reproduced it.

**How it showed.** On a node with a replaced disk, `get_current_cursors` omitted a realm whose station was down. A subscription starts such a realm at its first event.

**Cause.** All three SDKs ignored the list's `is_incomplete`.

**Fix.** They try the other nodes, and fail with `replica_behind` after the retry timeout.

**Cost.** The call fails while every node omits a realm that it knows of. See `unrelated-outage-blocks-tail.md`.

**Test.** `reads/current_cursors_omit_realm`, and `user::lagging_views` for Rust.
