# One period and one start for a station

**Problem.** Each node erased by its own period, and took the start from whichever trace it found: the record, a saved file, or age marks. [Eight cases](bugs/retention-expires-early.md) lost messages that way, after two rounds of single fixes.

**Rule.** A node's setting is a proposal in a replicated record. The longest applies to all nodes. The start moves to the present unless the record shows that retention has been on since then. `retention/record.rs` is a pure function from a record and one node's input to the next record.

| Question | Chosen | Rejected |
|---|---|---|
| What does a node without a setting propose? | Node 0 keeps everything, and a joined node follows | "Unlimited" everywhere would turn retention off with each node that joined before it was set. "Follow" everywhere would let one joined node erase what the first one keeps today |
| When does a default apply? | It only lengthens a period that is in force | Taken as it is, the stale copy from `node join` erases as soon as the node with the real setting is removed |
| Is a restored record current? | Only if a node kept its own `retention.bin`, known by inode and birth time | Always restarting fails `recovery_restarts_retention`. The archive lags by an interval, and for longer in an outage. A heartbeat alone needs a tolerance of days for a real recovery, which admits yesterday's copy |
| A clock that is ahead at a start | The record is valid for at most 24 h after its renewal. A later time expires nothing: the record lists the gap, which adds to no message's age | Station time does not advance while a station is idle. A heartbeat per node would restart retention whenever one node returns |
| A replica that is behind | It expires only up to 3 s after its last read barrier | Expiry as a Raft command needs a new state-machine level, and does not cover the mirror |
| A full station cannot write the record | It uses the disk reserve | Applying an unwritten record from memory, as before, is a node deciding alone |
| The present station's start in a transfer | The accepting node asks for it | The announcement's format has no room, and a member that has just connected cannot date it |

A gap first moved the start, which [stopped retention](bugs/clock-gaps-stop-retention.md). Adding the gap to the start protects nothing once the start is a period old. One accumulated delay never shrinks, and a decaying one expires early under a clock that stays wrong. So the record lists the gaps of the last period.

I considered keeping a floor of what had expired before the start moved. A stale record's floor would erase older messages that were transferred in while retention was off, so there is none.

The record has a new log, because nodes of 0.3.0 decode the old one strictly. They replicate the new one unread.

**Cost.** Each doubt postpones erasure by up to one period, and the disk must hold those messages. With retention on, each node takes one read barrier per second, and the station writes one annotation per 15 minutes to 12 hours. Upgraded nodes expire nothing until the upgrade is complete.

**What remained** is in [a later entry](bugs/retention-trusts-stale-evidence.md).
