# One accepted transfer let a station stop other transfers, fill the disk or end archiving

**Found by** a model that tested with a lying peer. Each fault needs one `accept-transfer` for the liar's realm.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With one body every 4 s, another transfer failed after 32 s, and a committed one left its realm closed | An import held the node's `import_lock` while it fetched bodies | It reads and fills a page without the lock. Under the lock it checks that the page still continues the governed log, and otherwise reads again | `peers/slow_copy_blocks_other_transfer`, `peers/slow_copy_stops_transferred_realm` |
| A copy that grew by one commit per request reached 57.7 of 64 MiB, and the station's own realms were refused | An import of one page did not wait for space, and each requested head began a new import | Every page of an uncommitted copy waits. The copy keeps one pacer, so that it waits only once for a replica that is down | `peers/growing_copy_fills_station` |
| After one commit dated a year ahead the realm was never archived, and filled the disk | Later commits inherit the head's timestamp, and a round stops at the first commit after its cutoff time | A round takes a realm whose head is over 60 s ahead of station time through the head that it had at the round's start | `peers/future_commit_stops_archiving`, `future_commits_are_archived_and_postpone_no_other_expiry` |

**Rejected.** A volume's messages expire with its latest commit, so a future commit in a shared volume would postpone the retention of other realms. Clamping the volume's time would erase messages that the ledger
counts as unexpired. Such a realm therefore gets volumes of its own. Refusing the copy would not help a realm whose transfer has committed, and would tie a realm to a station whose clock was once wrong.

**Cost.** A station above 80% of its budget no longer takes the copy of a realm of one page. Concurrent imports each hold a page in memory. An active realm that is dated in the future adds a volume per round.

**Open.** Commit time stands still in such a realm until station time reaches it:
- Its archived messages expire only then, and the catalog's prefix of expired volumes ends at its first volume. Later volumes expire through `ExpiryQueue`. `transfer/future_commit_times_delay_archive_expiry` shows it.
- Its basis window does not advance, so with a `min_local_history` of 10 minutes or more the station keeps the ids of its events. This is from reading.
- A confirmed copy stays, within 80% of the budget, for as long as its station answers `Unknown`. This is from reading, and has no case. An honest station gives that answer during a transfer or an incomplete recovery, when the copy can be the only one, and `transfer/confirmed_copy_outlasts_partition` requires that it stays while the station is silent. A case needs a mock peer that lies.

A member's mirror did not drop these commits either (`transfer/future_commit_times_keep_commits`). That is fixed, since stations [announce commit counts](uncovered-commits-are-dropped.md).

**Measured.** In three concurrent runs of `growing_copy_fills_station` each, the node ended at 57.7 to 57.8 MiB before the fix, and at 51.5 to 52.0 MiB with it. The case checks only a later post, and so failed in just one of those three runs.
