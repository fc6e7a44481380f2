# `--skip-archive` lost intact data after a brief failure

**Found by** models, by reading. Both cases then showed the loss on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| Reads of one object failed for a few seconds during a member's report. A body that the member held read `gone` | The search for missing bodies skipped a block after three failed reads. It also ignored the errors of the lookup for the block's end, and could so skip 1,024 commits | All these reads are retried for `--wait` |
| The archive was unmounted for 1 s after one object had been skipped. All later volumes were lost, and the command succeeded | An empty mount point counted as a store that answers, so each object was "missing" | A failed read or an empty listing counts only if the location has volumes afterwards. Damage must show in two reads |
| The command named only the first object that it gave up | The others were only logged | The leader's status lists them, up to 1,000, and the command prints each |

Two more mistakes of this kind are fixed, and have no test. An outage in the last moment of `--wait` gave up the whole store; it must now have lasted for `--wait` itself.
And the search took a failed read of the local ledger for an absent body.

**Tests.** `recovery_bodies/body_search_skips_briefly_unreadable_block`, `recovery_archive/skip_archive_loses_briefly_unmounted_store`.

**Cost.** A permanently inaccessible object delays a report by `--wait`. The station's status has the new optional field `skipped_archive_errors`, which a restart clears.
