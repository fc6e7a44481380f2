# A former station that had released a realm early had no room for its log

**Found by** a model acting as tester, in a review of [the fix](release-copy-fills-former-station.md) that caused it.

**How it showed.** Without an archive, small messages filled 78% of a station's budget, and the realm was transferred. The former station's realm lists then stayed incomplete, no offboarding finished, and an organization that was removed late in the log was not told.

**Cause.** Only a release to the archive compacted the governed ledger. Without one, dropping a realm freed only its bodies, so 17 of 26 MB stayed in `governed/` for good. The mirror had no room for the rest of the log.

**Fix.** From 80% of the budget, or while a writer waits for room, such a ledger compacts the spans that hold commits of dropped realms, once the drop is in a checkpoint. Every commit of the other realms stays.
It skips a span that is damaged, or that would shrink by less than an eighth of its allocated size. A ledger that has lost its `[archive]` setting and has archived commits compacts nothing.

**Cost.** A station in that state reads its commit records once after each start, on the maintenance thread. Below 80% the dropped commits stay.

**Tests.** `transfer/early_release_keeps_list_incomplete`, `full_station_without_an_archive_frees_dropped_realms_and_keeps_the_others` and `damaged_span_is_kept_and_does_not_fail_the_ledger` failed without the fix.
One run with three nodes also read the other realm after the compaction, after a kill of all nodes, from a wiped node, and after an archive was added.

## Spans with expired or redacted bodies

**Found by** a model that reviewed the fix: nothing was freed where the spans also held another realm's expired or redacted bodies.

**Cause.** The estimate counted those at their full size, so the span did not seem to shrink. A pack omits expired bodies, but it stored erased ones as allocated zeros.

**Fix.** A pack frees its runs of zeros before it is synced, which changes none of its bytes. The estimate of each body log is at most what that log has allocated in the span.

**Cost.** A compaction scans the kept bytes for zeros, and punches one hole for each run of at least 4 KiB.

**Tests.** `retention/expired_bodies_keep_dropped_commits`, run once with `--redact` too, and `packs_allocate_no_blocks_for_erased_bodies`.
