# An old basis stalled a mirror that had dropped the basis window

**Found by** a model acting as tester, with three members at a budget of 24 MiB, `min_local_history = "10s"` and 700 events per second.

**How it showed.** Without any fault, the members stayed behind for minutes and logged `old history is not available now`.

**Cause.** Rule V7 needed every dropped block after the basis in the cache at once. Each attempt fetched one more, 2 s apart, while blocks expired after 30 s and each collection of bundles emptied the cache.

**Fix.** One fetch indexes all those blocks: the summary of each commit and 8 bytes of each event id. The index lasts while it is used. A match is confirmed in its block.

**Test.** `old_basis_gets_its_verdict_although_no_fetched_block_stays_cached`.

**Cost.** 8 bytes per event and 48 per commit, for a minute after the last use: 64 MiB in all, plus the window of one realm.
