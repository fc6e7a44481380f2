# The standby room kept a large state from shrinking

**Found by** a model acting as tester, in a review of [an unreleased fix](budget-limits-erasures.md).

**Symptom.** After an upgrade, a station with 105,000 records and 10 of 16 MiB in use refused posts, redactions and deletions for good. `doctor` gave no reason.

**Cause.** The standby room, which has no cap, also lowered the limit of erasures, expiry and releases of realms. So did the margin for a follower's log segment, even without followers.

**Fix.** No part of the standby room lowers that limit, and a single voter keeps no margin. Releases have the limit of removals, which has no margin. `doctor` shows the standby room.

**Tests.** `upgrade/upgrade_makes_large_state_undeletable` and `standby_room_stops_content_but_not_erasures`.

**Cost.** Such a station still refuses content until its state shrinks or its budget grows, since its next checkpoint might not fit.

**Open at the time.** Erasures have since [lost their limit](full-station-refuses-erasures.md), and the test below is gone.

- `erasures_leave_the_standby_room_free`: once erasures have used the standby room, a checkpoint or revocations can pass the budget.
- With followers and a budget below 58 MiB, redactions and deletions stop up to 256 KiB before the followers would refuse them. Without that margin they block the log, and with it every revocation, which is worse. A [single node](single-node-refuses-removal.md) needs the margin too.
