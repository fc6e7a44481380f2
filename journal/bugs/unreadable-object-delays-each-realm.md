# One unreadable object delayed a recovery once per realm

**Found by** a tester (a model). A regression of [the fix for brief failures](skip-loses-data-after-brief-failure.md).

**How it showed.** With one unreadable object of 10 realms, `station recover --skip-archive` failed and blamed a running member. If the whole archive was lost after its import, no repetition ended the recovery.

**Cause.** Each realm's search retried the object for `--wait`. And only the import could give up the whole store.

**Fix.** An object is retried for `--wait` once, until a read of it succeeds. The command gives up a store on which the search has failed for `--wait`.

**Tests.** `recovery_archive/unreadable_object_delays_each_realm`, `recovery_archive/store_lost_after_import_blocks_report`.

**Cost.** One new replicated record, which needs 0.3.0 on every node.
