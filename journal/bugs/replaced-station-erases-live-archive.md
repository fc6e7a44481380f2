# A replaced station erased bodies in its successor's archive

**Found by** a model acting as tester, from a lead of the [second rule](../archive-ownership.md#the-second-rule).

**How it showed.** A station was killed or frozen, recovered on another server, and `archive take-over` was run there. The old nodes then ran again in the same boot.
They overwrote `sites` and `lease`, confirmed commits, and carried out a redaction in the live archive, which the successor's log never had. They stopped writing only after three renewals of the successor, and never halted.

**Cause.** The replicated permission was trusted without a read of the lease, so the first step of a round preceded any evidence. The successor's first volume has no commits, and so proved no rollback.

**Fix.** Every check of the permission reads the lease, and fails if its holder is a later recovery. `archive take-over` overrides one holder, and then needs a silent lease.
A signed volume of a later key epoch proves a rollback if the lease is later too. The volume alone could be the remnant of a trial restore of an earlier release, whose lease the real station has overwritten since.
That read bypasses the observer of renewals: more reads would show a leader its own value, and reset the count by which it detects a clone.

**Tests.** `archive/replaced_station_erases_live_archive` and `archive/resumed_station_erases_live_archive`.

**Cost.** One `GET` per step of a round and per renewal. A trial on which the operator runs the command by mistake now halts the real station without having committed anything.
The commits before the first read of the archive have [their own entry](replaced-station-serves-clients.md).
