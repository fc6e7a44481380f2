# A recovery lost a body that only one node of a member held

**Found by** a model, by reading.

**How it shows.** `recover` exits 0 and a confirmed post reads `gone` at the station, while a member's follower serves it.

**Cause.** The station asked every node for commits, but only the gateway for the bodies of commits that it already had, for example from a member outside the circle.
The gateway can copy the body from its sibling first, and did so in a first version of the case. The case prevents that with `denied_realms`.

**Fix.** The recovery, and the import of awaited commits, ask each node of a member for the bodies that the ledger or the archive lacks.

**Cost.** A body that nobody holds is requested once per node instead of once per organization. No format or protocol changes.

**Test.** `recovery_bodies/recovery_misses_body_of_one_node`.
