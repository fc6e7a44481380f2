# A follower at the end of its budget loses its state without any fault (open)

**Found by** a model that reran `archive/former_station_cannot_refill_mirror`. In 5 of 13 runs its setup failed: the station had no quorum, or stayed full, after one node was stopped.

**Cause.** The case writes about 8 MiB/s into 32 MiB. A follower reaches 90% first and gets no entries. The leader, above 80%, keeps only 2 MiB of log, and so does its successor.
The follower then needs a snapshot that does not fit, discards its state and joins again. A node that stops within those seconds is a second fault. No data is lost.

**Tried, and not kept.** Sending entries to a follower that has been full for less than 8 s; delaying a full leader's handover by up to 2 s while a follower lags; keeping a quarter of the budget as log.
With the first, a node discarded its state in 6 of 6 runs without a fault, and with all three still in 3 of 7. Refusing writes until the slowest follower has room would end it, but would let one node's disk stop the station.
