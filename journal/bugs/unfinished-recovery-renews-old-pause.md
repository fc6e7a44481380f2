# An unfinished recovery renewed a pause that had ended

**Found by** a model acting as tester of [the counts during a recovery](round-during-recovery-releases-commits.md). The build before that change passes the case.

**How it showed.** A member at 81% of its budget had once paused a station, had caught up and had restarted. After a recovery that skipped an unrelated partner, it took no commit of that station.

**Cause.** The stored time of a pause is never deleted, and the pause applied to every announced time up to it. During a recovery the station announces 1.

**Fix.** A stored pause applies only while [the archive's progress](unfinished-recovery-loses-disk-share.md) equals the stored value, or is 1 or unknown.

**Cost.** A lower time from a former leader can renew the share once after a restart.

**Test.** `recovery_archive/unfinished_recovery_renews_old_pause`.
