# A backup during a recovery let members drop commits that it lacks

**Found by** a model acting as tester of [the announced backup time](failed-backup-releases-commits.md).

**How it showed.** A station without an archive recovered with `--skip-unreachable` and was backed up while a realm was closed. The member returned and supplied the lost commits. It later dropped them from 60% of its budget, and a restore of that last backup lost them.

**Cause.** The station announced the backup's time. Recovered commits keep their earlier times, so they counted as backed up.

**Fix.** `station backup` reads the station's status first. If the station is halted or recovering, or has a closed realm, the command writes the file, confirms nothing, and says so. The members then keep the commits after the previous backup.

**Cost.** A follower first waits up to 5 s for the end of a recovery, since its status lags. While a silent organization prolongs a recovery or keeps a realm closed, no backup lets a full member resume. Withdraw that organization, or reopen the realm.

**Replaced** by [commit counts for the open realms](uncovered-commits-are-dropped.md), which removes both costs and also covers a first backup.

**Test.** `recovery_archive/backup_during_recovery_releases_commits`.
