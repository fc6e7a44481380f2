# A failed backup counted as a backup

**Found by** a model acting as tester of [the announced backup time](full-member-drops-unarchived-commits.md), which caused it.

**How it showed.** `station backup` failed at its `fsync`. A full member then dropped the commits after the last good backup, and a restore lost them. After a failed first backup, a full member paused for good.

**Cause.** The node recorded the time once it had sent the last byte, and for the first backup before it had sent any.

**Fix.** The command confirms the time after it has synced, verified and renamed the file. A first backup still notes its start, with the station's recovery epoch. That counts only under a later epoch, which is what a station restored from it has.

**Cost.** One more request. The command of 0.3.0 confirms nothing. A station that is recovered from its disks after a failed first backup announces that one.

**Tests.** `recovery_archive/failed_backup_releases_commits`, `recovery_archive/failed_first_backup_pauses_member`.
