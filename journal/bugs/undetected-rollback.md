# One rolled-back node lost commits, or signed a used position again

**Found by** a model acting as tester, on real processes with loop devices. The last row was a documented caveat, which another model reproduced.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `replication/rollback_undetected_after_restart` | A node that was started twice after a rollback kept its vote, and 5 confirmed posts were lost | The counter values that a start skips were kept in memory only | They are stored in `log/state`. A replica withholds its counter from a sibling until it has checked the one that the sibling remembers, and ignores a sibling that it knows to be stale |
| `replication/in_place_restore_undetected` | A second receipt for one position | The position marker was read only if other attributes had changed | A marker that is doubled, newly created or ahead of the log always means a copy |
| `replication/rollback_to_single_voter_forks`, `replication/initial_image_splits_station` | Node 0 led alone while its siblings ran | A sole voter needs no contact, and does not know of later siblings | It waits 3 s at each start for them to dial it, and siblings redial within 0.5 s. If it learns of them only after it has led, it halts |
| `replication/snapshot_of_one_node_loses_commit` | Two receipts for one position; the node with the commit then discarded it silently | Only siblings remembered the counter, and a follower never checked what it overwrote | `identity/raft.witness` follows the counter and the commit index. A follower that is sent entries in conflict with a committed one, or a snapshot without the head of one of its realms, halts with its files unchanged |

**Cost.** A station of one voter starts 3 s later. Each batch and each advance of the commit index makes one unsynced write to `identity/`, and each start one more fsync. `log/state` grows by 512 bytes per 31 starts. A snapshot is opened twice. No message changed. A station of one node whose data volume alone is rolled back now needs a forced recovery, also without `--restored`.

**Tests.** `rollbacks.rs` and `file_identity.rs` of `realmlog-consensus`, `lost_commits.rs` of the system tests, and the five cases. Two fixtures imitated a block-level rollback by creating the marker anew, which no block device does and which now counts as a copy. They rename it instead, so that they still test the counters.

## What has no fix

Let A and B commit while C is down. B's whole machine, `identity/` included, returns to a snapshot from before that commit, and C last heard from B before the snapshot. A is down, and B and C start.

Every byte that B and C can read is the same as in a run in which A failed before the commit and B was merely restarted. In that run the station must continue, because only one node of three has failed. No rule can tell the two runs apart, so B and C continue in both. Waiting for all nodes after each restart, or committing on all three, would close the gap and give up the tolerance of one failure. The same holds for a former sole voter that no sibling reaches within 3 s, and for a disk that drops acknowledged sectors in a power loss before the witness and the marker reached their disks. `--restored` supplies the missing fact.

What can be done is done afterwards: A halts when it returns, names the cause and keeps the commit.

## What still goes unreported

- A returns with a fault of its own that makes it rejoin, and then also discards the commit (`replication/rejoining_holder_discards_lost_commit`), or the commit that replaced its own has been released to the archive.
- B led when A committed, and after the rollback leads again in the same term. The two histories then have equal log ids.
- A former sole voter forks, is restarted, and only then meets siblings whose last change of membership has a later term and index than its own last entry. It rejoins as stale.
