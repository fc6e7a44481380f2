# A station with an unfinished recovery lost its disk share to a paused one

**Found by** a model acting as tester of [the counts during a recovery](round-during-recovery-releases-commits.md). The build before that change passes the case.

**How it showed.** A full member had paused a station whose backup was behind. Another station's recovery had skipped an unrelated partner. After about 2.5 MiB of posts, all archived and dropped, the member paused that station too, and did not resume it.

**Cause.** A member counts growth as releasable once its station's announced time advances. During the recovery that time stays 1, so the paused station got credit for the releases, as in [an earlier bug](unarchived-commits-take-other-shares.md).

**Fix.** While a station announces counts instead of a time, their sum stands for its archive's progress. Any change of that value, except to 0 or 1, makes the growth releasable.

**Test.** `recovery_archive/unfinished_recovery_loses_disk_share`.
