# A node never rejoined, or its fault stopped its siblings

**Found by** a model acting as tester, on real processes. The cases are the tests: each needs root tools, and failed on the released build.

| Case | How it showed | Cause | Fix | Cost |
|---|---|---|---|---|
| `disk/half_full_disk_never_catches_up` | Snapshot after snapshot filled the disk and failed | Only a refusal by `disk_budget` made a node give up its outdated ledger | A full file system does too. The ledger is deleted after the leader has scrubbed its own | None |
| `damage/failed_mirror_write_stalls_siblings` | A leader whose mirror took no writes stayed the gateway | The error was only logged | A failed append, except for lack of space, stops the node, as for the Raft log | One transient write error ends the process |
| `disk/full_follower_deadlocks_station` | A full follower and one emptied node stopped the station for good | The follower could discard its ledger only if the other voters were a quorum, and the empty node could not join without it | If every voter's node runs, it retires too, and still reports what it has acknowledged. The leader then restarts the station from its own log, as after any recovery of a majority | A pause of over 3 s |
| `damage/chown_before_power_loss` | Intact nodes needed a forced recovery | The files' attributes were hashed once per start | They are hashed every 5 s. A restore under a running node is still exposed by the position marker | Two `stat` calls per 5 s |
