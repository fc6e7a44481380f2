# A realm that was left and then transferred stalled a node after a disk loss

**Found by** a model acting as tester: `transfer/left_realm_stalls_after_disk_loss`.

**How it showed.** `doctor` failed for good, and the node refused the realm list for 30 s after each start.

**Cause.** The copy ends at the removal and names the former station, which no longer reports the realm. The present station's report did not count.

**Fix.** For such a copy, the floor is the highest head in the complete reports of all organizations, so a false report cannot lower it. Without any report, all are asked again every 30 s.

**Test.** The case, and `restored_disk_gets_a_floor_for_a_realm_that_was_left_and_then_transferred`.

**Cost.** During a transfer no honest station reports the realm, so a false report is then the only one. It cannot open a state before the last transfer that the organization has replicated, or one in which it is still a member.
