# One damaged object or one node stopped archiving

**Found by** testers (models), on real processes.

**How it showed.** Archiving, erasure and release stopped, the budget filled, and the station refused content. Each retry left another copy of the failed volume.

| Cause | Fix |
|---|---|
| A merge needed every earlier index | A damaged index is rebuilt. If its commits are lost too, the merged run names it, and lookups read it separately, so that none takes its entries for absent |
| Any error but `Damaged` in an erasure failed the volume, and a failed volume ended the round before erasure and expiry | Only a store that does not answer ends a round. A truncated object is damage. Expiry deletes first if the tombstone does not fit |
| Failed uploads were deleted only once their number was listed | The leader deletes its own unproposed upload |
| `erasure.lock` had no lease | A replacement removes the staged files of earlier ones, whose rename then fails. The lock is shared, and excludes only version 0.2.0 |
| The library recreated an unmounted directory, and a volume was listed on the leader's word | No write creates the organization's directory. A majority must read the first volume |
| A leader without the store stayed the leader | It hands over to a sibling whose test write succeeds. `node join` copies `[archive]` and its key |
| One unverifiable volume stopped all releases | The node keeps that volume's commits, and releases the others |

**Tests.** `archive/damaged_index_stops_archiving`, `archive/damaged_index_fills_archive`, `archive/truncated_object_stops_archiving`, `archive/paused_node_blocks_archiving`,
`archive/leader_without_store_stops_station`, `retention/full_store_blocks_expiry`, `archive/stray_volume_stops_station`, and `tests/damaged_volumes.rs` and `objects.rs` in the archive crate.

**Cost.** One more cached page per merged index in a lookup, one more request per step of a round, and sibling channel 31. A wholly lost archive needs `archive verify --accept-empty-location`.
