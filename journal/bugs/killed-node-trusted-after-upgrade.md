# A node that was killed before its upgrade from 0.1 could serve an older state

**Found by** a model that read the changelog's caveats.

**How it showed.** Not on real 0.1 processes. That version can lose mirrored commits that it has served when it is killed.

**Cause.** A first start without a file of floors trusted the mirror, however the last process had ended.

**Fix.** It does so only if the Raft log was closed. Otherwise the node asks the stations, as after any loss of floors.

**Test.** `killed_node_without_a_file_of_floors_waits_for_the_station`.

**Cost.** After such a start, a realm whose station is gone needs `accept-state`.
