# A `chown` after a power loss stopped a station

**Found by** reading a documented caveat. A model acting as tester showed it with `damage/chown_after_power_loss_stops_station`, which is also the test.

**How it showed.** All three intact nodes needed a forced recovery.

**Cause.** Only the position marker tells changed attributes from a restore in place. Its rename was not synced, so after a power loss it proved nothing.

**Fix.** The log's directory is synced after each rename, before the acknowledgement. A flag file tells such a log from one of an earlier build.

Trusting equal logs on all nodes was rejected: backups from just before the power loss are equal too. Syncing only after another process has read the files was rejected: a copy from a volume snapshot reads none.

**Cost.** A second fsync per Raft batch. In a loop of the same system calls on a loaded ext4 volume, a batch took 1.08 ms instead of 0.51 ms at the median, and 7.7 ms instead of 4.0 ms at p99. The benchmarks were not repeated.
