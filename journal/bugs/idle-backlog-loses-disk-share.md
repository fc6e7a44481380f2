# An idle station's archived backlog lost its disk share to a paused station

**Found by** a model acting as tester of [the announced time of idle stations](round-announces-clock-time.md).

**How it showed.** A full member had paused a station whose backup was behind. It was frozen while another station posted and archived 32 MiB. It then fetched 134 of 192 commits, paused that station too, and did not resume it.

**Cause.** A member counted all growth as unarchived until the announced time advanced, also commits that the time already covered. The paused station thus got credit for their release, as in [an earlier bug](unarchived-commits-take-other-shares.md). An idle station's time no longer advances. Before that change it advanced with each round, and the case failed in some runs.

**Fix.** A commit that the archive or backup already covers counts as releasable when it is stored.

**What remains.** A burst that arrives before its round still gives the paused station credit, and can pause its own station until then or longer.

**Test.** `recovery_archive/idle_backlog_loses_disk_share`.
