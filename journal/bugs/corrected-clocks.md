# Corrected clocks left station time wrong

**Found by** a model acting as tester.

**Symptom.** After a corrected jump of 23 hours, one of 46 hours entered station time.

**Cause.** The jump filter's reference only rose.

**Fix.** The reference follows a correction back, as far as its first reading or what station time has followed.

**A jump while the nodes are stopped** (`persons/start_with_wrong_clock_expires_grants`) stays open. Commit f46e16af kept the filter's reference in a file for one boot, which passed that case. It was undone, because it [started a paused machine in the past](paused-machine-starts-behind.md).

**A hold during an ignored jump** (`records/ignored_jump_prolongs_hold`). Clients count holds from the clocks, so such a hold lasted as long as the jump. The station now refuses it and names the remedy.

**Open.** `persons/boot_with_wrong_clock_expires_grants`. To a station, a boot two years ahead and its correction equal two years of downtime and clocks that are then set back. These options were considered, and none was built:

| Option | Verdict |
|---|---|
| Let station time follow the clocks back | Expired grants return, and an event that was refused as expired can commit |
| Ignore a long gap at start | After real downtime, commits get old timestamps, so holds do not end and the archive expires messages early |
| Propose nothing after a long gap until peers or the operator confirm the time | It can work. It needs a durable time of the last run and a new command, and stops an unattended start |
| Take the end of a client's hold as evidence of the time | Clients count it from `GET /v1/time`, so it repeats the station's clocks |

**Cost.** New holds are refused while a jump is ignored.

**Test.** `replication/clock_jump_after_corrected_jump`, and the cases above. Five cases that shift the clock by days at a restart now simulate a reboot too, so that station time still follows it.
