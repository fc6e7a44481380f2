# One blocked estimate kept the standby room stale for minutes

**Found by** one failure of `upgrade/upgrade_makes_large_state_undeletable` at a load average of 300.

**Symptom.** After 50,000 deletions the node refused a post for 30 s. It used 7 of 16 MiB and kept 7 MiB as standby room. Passing runs keep 4 MiB, the size of the smaller checkpoint.

**Cause.** The pause after an estimate was 50 times its elapsed time, which includes waits for a thread, a core and the realms' locks. A delay of 4 s froze the standby room for 200 s. A growing state would have had too little room for as long.

**Wrong guess.** That no checkpoint had replaced the large snapshot. A use of 7 MiB cannot hold that snapshot and the Raft log.

**Fix.** The pause is 50 times the estimate's CPU time.

**Tests.** `blocked_time_does_not_extend_the_pause`. With gdb holding one estimate for 4 s at `count_realm_members`, the case fails with the same figures before the fix, and passes after it.

**The same pattern elsewhere.** The archive's checks, the mirror's repair and the preserved files also pause by elapsed time. They limit I/O, which CPU time does not measure, so they are unchanged.
