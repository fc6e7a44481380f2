# A follower at the end of its budget lost its state without any fault

**Found by** a model that reran `transfer/former_station_cannot_refill_mirror`. In 5 of 13 runs its setup failed: the station had no quorum, or stayed full, after one node was stopped.

**Cause.** The case writes about 8 MiB/s into 32 MiB. A leader above 80% kept only 2 MiB of log, and so did its successor. A follower at 90% got no entries, and so not the archive's updates that let it release history.
It then needed a snapshot that did not fit, and discarded its state. No data was lost.

**Fix.** Three measures, each for at most 8 s:

- A leader that is short of space keeps the entries that a reachable member lacks.
- A full leader does not hand over while such a member may need entries that a successor has purged.
- Under a budget, a follower that has just become full still gets entries.

An earlier attempt had the last two, with a delay of 2 s, and kept a fixed quarter of the budget as log. A node still discarded its state in 3 of 7 runs.

**Cost.** The kept entries count against the leader's budget. If they fill it, content is refused retryably for the rest of the 8 s.

**Tests.** `disk/full_follower_discards_state` failed in 6 of 6 runs before and in none of 15 after. `follower_that_has_just_filled_its_budget_still_gets_entries` checks the third measure quickly.

**A second fix.** A follower that was stopped, or lags [by more than 8 s](burst-discards-follower-ledger.md), still needs a snapshot. Without room for it, and with the third node down, the station waited: `disk/snapshot_without_room_blocks_majority`.
A follower without which there is no quorum now takes the snapshot beyond its budget, if the snapshot alone fits and the file system keeps `reserved_disk_bytes` free.
It costs an excess of up to the old state's size until the snapshot is installed, with a warning in the log.
Discarding the state and keeping the vote would hold the budget, but deletes one of the two reachable copies before the other has been transferred.
Keeping the log does not fit this case, since the missed 7 MiB would take the leader past its limit of content.
