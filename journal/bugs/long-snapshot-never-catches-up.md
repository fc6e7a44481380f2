# Under load, a snapshot transfer of over 5 minutes repeated for ever

**Found by** a model acting as tester, which slowed an empty node's writes while clients posted (`replication/long_snapshot_never_catches_up`).

**How it showed.** The node installed one snapshot after another and stayed a learner.

**Cause.** A follower that catches up raised only the log's size limit. The leader still purged by age, so the entries after the snapshot were gone when it was installed.

**Fix.** A transfer pins the entries after the snapshot that openraft believes it sends. Pinning those after the newer checkpoint that is really sent was tried first, and still cost a second transfer. The pin follows the follower's matched index, and ends when the follower needs no expired entry, the transfer fails, or nothing progresses for 5 minutes.

**Cost.** During such a transfer an entry, with any erased body in it, stays in the leader's log for longer than 10 minutes. The follower needs the entry as it is, so the two promises cannot both hold.

**Test.** `transfer_that_outlasts_the_logs_age_limit_is_not_repeated`.

**What remains.** The pin yields to the limit of 4 GiB, a full disk and a disk budget that is 80% used. A station that writes more than 4 GiB during one transfer still repeats it.
