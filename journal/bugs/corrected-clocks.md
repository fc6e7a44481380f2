# Corrected clocks left station time wrong

**Found by** a model acting as tester.

**Symptom.** After a corrected jump of 23 hours, one of 46 hours entered station time.

**Cause.** The jump filter's reference only rose.

**Fix.** The reference follows a correction back, as far as its first reading or what station time has followed.

**Open.** `persons/start_with_wrong_clock_expires_grants`. To a station, a start two years ahead and its correction equal two years of downtime and clocks that are then set back. These options were considered, and none was built:

| Option | Verdict |
|---|---|
| Let station time follow the clocks back | Expired grants return, and an event that was refused as expired can commit |
| Ignore a long gap at start | After real downtime, commits get old timestamps, so holds do not end and the archive expires messages early |
| Propose nothing after a long gap until peers or the operator confirm the time | It can work. It needs a durable time of the last run and a new command, and stops an unattended start |
| Keep the jump filter's reference across restarts in one boot, [as retention does](retention-trusts-stale-evidence.md) | It would pass the case, which does not reboot, and miss the usual cause, a wrong clock at boot. A restart is also the documented way to accept a true jump |

**Cost.** None.

**Test.** `replication/clock_jump_after_corrected_jump`.
