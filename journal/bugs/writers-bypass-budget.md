# Three writers bypassed the disk budget, and one directory disabled it

**Found by** models that tested the archive and the core.

| Case | Cause | Fix | Peak before and after |
|---|---|---|---|
| `disk/lost_found_disables_budget` | An unreadable directory failed the measurement, which left no limit | It counts as empty. After any other error, the node's own count stands in | 527 and 57 of 64 MB |
| `recovery/recovery_exceeds_budget` | The copy from the governed ledger into the mirror reserved nothing | Each page waits for room | 165 and 27 of 32 MiB |
| `disk/join_evidence_exceeds_budget` | Every page in flight stored its evidence at once | The next page's evidence waits like history. Later pages store theirs only below 70% | 26 and 14 of 16 MiB |
| `disk/reading_dropped_history_fills_disk` | A read restored bundles without room, and only new writes started their collection | The read waits for room, and a full disk starts the collection | 22 and under 16 of 16 MiB |

`bundle_is_released_with_its_commits_and_returns_with_them` checks the last row quickly.

**Cost.** These operations wait for the collection, whose cycle takes at least 10 s by default. A node above 85% whose mirror can drop nothing cannot read dropped history whose bundles it has released.

**Open.** `disk/expired_grants_fill_budget`: a station never releases its control log or its own bundles. Releasing them needs an archive format for control commits, and lookups of grants in it. No fix was attempted.
The documented ways past the budget, and the refusal of erasures, are [open too](budget-limits-erasures.md).
