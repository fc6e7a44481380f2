# A node without room never learns of a transfer whose former station is gone

**Found by** a model that tested [missed transfers](paused-mirror-misses-recovery-and-transfer.md).

A realm is transferred while a member's node, whose disk budget is used up, is stopped. The former station is then shut down, and the next station has committed a redaction.

| Member | Symptom, 45 s after the node's start | Test |
|---|---|---|
| One node | It serves the redacted body as `available`, and keeps it in its files | `deletion/full_mirror_ignores_next_station` |
| Three nodes, of which two have read the transfer | The third keeps the body, and a post through it fails with `replica_behind` | `deletion/full_follower_misses_transfer` |

**Cause.** By reading: `send_head_to_machine` records a refused head only from a sibling, or from the stored, scanned or saved station. The next station's claim is dropped, so a single node does not count as paused.
A follower gets its gateway's `Heads { Refused }`, but `follow_missed_commits` reads only from those same stations.

**Fix.** See [the rule for paused realms](paused-mirror-forgets-its-pause.md). The saved transfer is gone: the node reads from whoever offers the commits, and a gateway names the station to its siblings.
