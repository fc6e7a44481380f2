# A backup was announced with a time after a commit that it lacks

**Found by** a model acting as tester, by reading where [the announced backup time](full-member-drops-unarchived-commits.md) comes from.

**How it showed.** A post was in flight during the last `station backup` of a station without an archive. It was confirmed, and a full member stored and later dropped it. After the restore of that backup, the realm stayed closed, and neither the post nor any later commit could come back.

**Cause.** `stream_backup` announces `barrier.time_ms`, the clocks' time, while the barrier's index is only the visible one. A proposal that is stamped and not yet committed has an earlier time, and is missing from the checkpoint. The window is the commit latency, which the case widens with slow followers. The member must release a span that has that commit and no later one of its station. A first backup is safe if `record_backup_start` succeeds, since that entry follows the earlier proposals.

The same time was too late if the clocks were ahead during a backup of an idle station. The announcement never decreases, so it covered the commits after the correction.

**Fix.** The announced time precedes the applied station time before the checkpoint, and no later commit can precede that. A [commit count](uncovered-commits-are-dropped.md) covers the commits of the last millisecond, such as an idle station's last one. An entry between the barrier and the checkpoint would work too, but a station that cannot commit must still be backed up.

**Cost.** One more annotation for most backups. A released member keeps that millisecond's commits until the next backup.

Archive rounds had [the same mistake](round-announces-clock-time.md).

**Tests.** `recovery_archive/backup_announces_uncommitted_post`, `recovery_archive/backup_with_fast_clock_releases_later_post`.
