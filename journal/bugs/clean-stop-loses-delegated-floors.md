# A clean restart lost a follower's floors

**Found by** a model acting as tester: `reads/clean_stop_loses_delegated_floors`.

**How it showed.** Ten seconds after its leader died, a follower with a slow disk was restarted cleanly. It refused reads of mirrored realms until their stations answered.

**Cause.** Its file still named the dead leader as the delegate. A delegation ended only after 5 s without a slow sync, or when a new leader proved fast enough.

**Fix.** It also ends when the trial of the present leader fails, and at a clean stop, whose last sync has every floor.

**Cost.** A stop can take one more fsync.

**Test.** The case.
