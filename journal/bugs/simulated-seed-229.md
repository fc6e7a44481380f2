# A wrong count of skipped events, and a trace that depended on `--output-directory`

Both showed in seed 229 of the [check of lost history](../lost-history-check.md), with `--duration 1 --load 50 --max-overlap 16` and 28 kinds. They are unrelated.

## The count

A trace belongs to one source, so I rebuilt the commit from before its rebase, where the seed failed again: 475 skipped events, expected 401.
The history shows a read at a mirror with `before` at commit 266 and `min_commit` 288, both with the offset 952,388,000,000. Commit 288 was the next succession, whose offset is 590,242,000,000.
After the wait, `before` decoded to a commit far beyond the head and bounded nothing. The product was wrong, and the checker right. `ad31959b` had fixed this, without a test.

`succession_during_read_drops_bound` fails on that old build and passes now. It needs a lower offset, so it recovers until it gets one.
Its first version read throughout the recovery, and passed on the old build: after 1 s a waiting read asks the station for the generation, and fails correctly.

## The trace

The CLI searches a path argument for secrets unless the path exists. That compiles two static patterns, and compiling one creates a `HashMap`, which advances the hash seeds of its thread.
With a new `--output-directory`, the real process compiled them before the simulation. Without it, the first simulated thread that needed one did. The first visible difference was the order in which a node dialled its peers.
The real process now always compiles them.

| Guess | Result |
|---|---|
| The file system, or the length of the path | ext4 and tmpfs, and four lengths, gave the same progress log |
| The temporary directory takes entropy | An output directory that already exists gave the default trace, which left only the search for secrets |

A log of every trapped system call showed it: one process drew its hash keys between two `statx` calls in one run, and after them in the other.
Most schedules do not depend on the shifted seeds. The new test's schedule did before the fix, but a change of the source can make it insensitive.

## The repeated run

On `e809c23a`, the last six with the fix of the trace. None had a violation. The machine's load was up to 117, so only 53 seeds fitted, not 220.

| Seeds | Arguments | Passed |
|---|---|---|
| 201 to 248 | Those of seed 229. Each has `lossy_restore`, `repeated_restore` and `skipped_holder` | 48 of 48 |
| 1001 to 1005 | `--duration 1 --kinds failed_transfer,lossy_restore,repeated_restore,skipped_holder,kill_leader,power_loss,realm_transfer,station_key_rotation` | 5 of 5 |

The arguments of seed 229 are `--duration 1 --load 50 --max-overlap 16 --kinds lossy_restore,repeated_restore,skipped_holder,kill,kill_leader,pause,restart,power_loss,node_partition,one_way_node_partition,partial_partition,organization_partition,link_delay,clock_skew,slow_disk,full_disk,failed_sync,archive_outage,wiped_disk,stale_disk,corrupt_disk,packet_loss,connection_reset,slow_process,lying_peer,station_key_rotation,root_key_rotation,realm_transfer`.
