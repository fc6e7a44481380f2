# Why a Raft batch keeps its second fsync

## Problem

Each batch syncs its segment, renames the position marker and syncs the directory. A prototype without the directory sync gave 1.06 times the deliveries per CPU-second,
and one without the rename and the writes of `state` and the witness 1.04 times more. The aim was to get that gain and keep both promises:
a `chown` after a power loss needs no recovery, and a restore in place is always detected.

## No single `fdatasync` keeps both

`fdatasync` promises only a file's content, and a restore overwrites content. Take a volume snapshot at time 0, and compare two runs:

1. Power fails at time 0. Then `chown -R` runs.
2. One more batch is acknowledged, and power fails before any metadata is written. The snapshot's files are restored in place with `cp -a`. Then `chown -R` runs.

Content, names, inodes, birth times and modification times are equal, and the change times are those of the `chown`. The first disk is intact and the second has lost a commit.
So each acknowledgement needs a durable change that a restore cannot undo, or one promise goes. This is an argument; no option below was built.

| Option | Why not |
|---|---|
| Sync the marker only while the log is idle, and otherwise recover after a `chown` | A busy station needs a forced recovery again. The test would pass, since it makes one write |
| Sync it every 100 ms under load, and trust it | Misses a restore in place of a copy from the last 100 ms before a power loss. That is narrow, and close to the limit for block-level snapshots, but it loses commits silently. It is the cheapest trade if the gain is ever needed |
| The same, and sync at once when inotify reports a reader | A copy from a volume snapshot has no reader |
| Write with `O_DIRECT`, rename, and sync only the directory | Relies on that sync flushing the data's device. An external journal, Btrfs, or a silent fallback to the page cache would lose acknowledged entries |
| Rename the segment itself, and `fsync` it | No standard makes the name durable with the file. Where it is, the call commits the journal, which is the expensive half |
| Only the leader syncs its marker | After a `chown`, no follower could vote until that leader returned |
| Use the witness as the second place | It needs its own sync, and is often restored with the data |
| Sync both at the same time | Saves no CPU time. A marker that is one batch ahead looks like a restore that lacks one commit |

The writes of `state` and the witness stay before the acknowledgement too. `state` makes the last acknowledged entry certain when the log is damaged, and the witness exposes a rollback by one batch.

What remains is fewer batches, which is a matter of the tick: the leader and one follower each write one per round.
