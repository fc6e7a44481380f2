# A rejoining organization missed a realm's generation

**Found by** a model acting as tester: `generations/rejoined_member_misses_generation`, which is also the test. Release 3790743 has the bug.

**How it showed.** An organization left a realm, which then returned to an earlier station and lost commits there. After it had rejoined, it accepted a cursor of the lost history, and skipped events.

**Cause.** A node remembered the station through which it knew the generation, so that station's first tenure covered its second.

**Fix.** It remembers the tenure.

**Cost.** A read of a mirror's new head takes the realm's read lock once more.
