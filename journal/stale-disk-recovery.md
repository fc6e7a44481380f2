# Recovery from stale, empty and damaged disks

## Problem

Raft assumes that a voter never forgets. If A and B commit, B loses its disk and A is unreachable, then B and C elect a leader without that commit.
The planted bug `vote_with_empty_disk` reproduces it. `docs/replication.md` describes the result; this entry records the choices.

## A torn write or damage?

After a power loss every node may have a torn last batch, so treating that as doubt would stop the station. Treating damage as a torn write loses an acknowledged entry.

| Option | Verdict |
|---|---|
| Fsync a second file after each batch | Doubles the most expensive step of a round |
| A second copy under the same fsync | The copy can reach the disk before the batch, so a plain power loss looks like damage |
| An unsynced second copy, written after the fsync | Never ahead of the log, and exact unless power is lost |
| Zero-filled segments, with the count of zero sectors in each batch's header | A torn write adds zero sectors and a bit flip does not, also after a power loss |

The last two are used together. The tests try every subset of lost sectors of a batch.

## The staleness counter

A plain counter fails once the restored node counts past the value that a sibling remembers. So it jumps by a random amount at each start, and a remembered value inside the jump proves staleness.

That was still wrong, and `voter_with_a_rolled_back_disk_does_not_vote` elected a leader without a commit. The restored node spoke first, and its jumped counter replaced the sibling's evidence before the sibling answered.
Each message now carries the skipped range, and a sibling never replaces a value inside it.

Followers exchange no Raft messages, so at first only the leader, the node that is unreachable in the schedule above, would have held evidence. Followers now exchange a report about every 2 s.

## Creating a station

Writing an initial log on every node would make a copy of that directory a voter with an empty log. So `initialize` only writes a marker, which has no effect once any node that answers has data.
Creation, recovery of a majority and forced recovery are then one mechanism: one node writes a membership of unused ids into its log, and the others join empty. The price is that all voters must run at the first start.

A test of a restore from a checkpoint alone picked an older log as the seed, because only the log recorded the lineage's generation. Checkpoints record it too now.

## Discarding data

A recovering node always discards its state machine, although a committed prefix would be valid. Keeping it would save a snapshot transfer, but after a forced recovery the prefix may belong to an abandoned history.

## Reads from an old mirror

Raft's recovery covered only the governed ledger. An independent run on separate machines saw a node with a replaced disk answer at commit 31 of a
mirrored realm that it had served at commit 3,661, in 4 of 11 replacements.

| Option | Verdict |
|---|---|
| Wait only after Raft has found the disk doubtful | Rejected: a discarded mirror and a power loss leave the Raft log intact |
| Refuse reads whenever a realm is catching up | Rejected: a busy realm can be slightly behind for minutes, and a member can announce any head |
| After every start, wait for the first heads of each sibling | Chosen. It is a fixed target per realm, from a trusted source that already listed it |

If all nodes of an organization lose mirrored commits together, nobody inside it knows, and reads without `min_commit` lag until the stations have sent them again.

## `chown` or a restore in place?

Both set change times, which were the only evidence of a restore in place. So `chown -R` on all nodes demanded the root key. After `cp -a` over the files, their content, inodes, birth times and
modification times are exactly those of an intact old disk. The evidence must be something that changes with each acknowledgement and that no restore can set back.

| Option | Verdict |
|---|---|
| Ignore change times, or accept them if the owner has changed | The first misses every restore in place. The second misses a restore followed by `chown`, and refuses a `chown` to the same owner |
| Compare the modification time with one in the content | `cp -a` and `rsync -a` restore both |
| A new inode at each shutdown, or every 5 s | Misses a copy from the last run, or from the last 5 s, after a SIGKILL |
| Ask every sibling for its counter | Nothing for one node, or for a station that is restored whole |
| **Rename an empty file after each fsync** | Chosen. One `rename` per Raft round, about 9 µs of CPU in a loop on a loaded machine. Tools that walk a running node's directory can see it vanish |

The marker only excuses changed times, so files that nobody has touched are judged as before, and no stored format changes. It is not synced, since that would double a round's fsyncs.
After a power loss it can have the name that it had when a copy was taken seconds before, and the first version missed such a restore. So it excuses nothing if the machine rebooted
while the log was open. A `chown` after a real power loss therefore still makes that node recover. The rename costs 1.5% of the main job's CPU time, far more than the loop suggested.

A move to new disks cannot be told from a restore at all, so the operator declares it in two steps. A single `accept this copy` command would accept any old backup. The seal keeps the source from advancing, and the code names that seal.
