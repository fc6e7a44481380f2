# A full former station neither released nor followed a transferred realm

**Found by** a tester (a model) as a lead. `transfer/full_former_station_keeps_realm` reproduced it: the node stayed at 92% of its budget, refused writes and did not serve a new post.

**Cause.** The release waited for the mirror's copy of the realm, and that copy waited for the room that the release frees. Only commits older than `min_local_history` can be dropped to make room.

**Fix.** If the mirror has no room and has not advanced for 12 s, the leader asks the new station whether the log continues, and then releases the realm. The rest of the replay may use the new station's share above 80%.
A full disk no longer blocks the release through the record of the transfer, which is added afterwards.

**Cost.** In that situation the organization holds only a part of the log, and answers `replica_behind`, until it has fetched the rest. A realm in `kept_realms` is never released this way.

**Open again,** as `full_former_station`. That early release [lost messages](../message-expiry.md#transfers) and was undone. The former station keeps its governed copy until its mirror has [every commit that the new station's archive or backup lacks](uncovered-commits-are-dropped.md). The case is expected to fail.
