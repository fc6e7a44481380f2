# Erasures stopped the log of a full station during its upgrade

**Found by** the model that [removed the limit of erasures](full-station-refuses-erasures.md), by reading, and shown by a model acting as a tester. With an upgraded leader and two followers of 6391ee76, the log stopped after 6,750 redactions, and a revocation timed out.

**Cause.** Those followers take no entry beyond 99% of their budget, and every later entry waits behind the first that they refuse.

**Fix.** Until state-machine level 7 is enabled, which needs every node, erasures keep the limit and the margin of that release.

**Tests.** `upgrade/full_station_of_6391ee76_revokes_during_upgrade` and `legacy_erasures_leave_room_for_a_segment`.

**Cost.** A full station erases beyond that limit only after its last node's upgrade.
