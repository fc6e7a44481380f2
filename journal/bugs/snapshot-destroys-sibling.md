# A snapshot that a node could not load cost it its intact ledger

**Found by** a model acting as tester: `upgrade/snapshot_destroys_sibling_of_0_3_0`. The model that fixed it found the second row below.

**How it showed.** In a rolling upgrade, a follower reported `CorruptState`, deleted its ledger and rejoined, over a hundred times in 30 s.

| Cause | Fix |
|---|---|
| 6391ee76 appends `generation` and `is_closed` to each realm summary, and e6fd68b1 rejects trailing bytes | `is_closed` is a member fingerprint, and the suffix is written only after a succession |
| That first fix dropped `is_closed` from the suffix. It could then open no ledger of 6391ee76, which in turn could not install a snapshot with a recovered realm | The suffix has both fields again |
| The check before an installation reported the snapshot's error as corruption of the node's own state | It is `InvalidSnapshot`. The follower refuses the snapshot and keeps its state and Raft id. The leader hands over to an untried voter, and waits 3 s between attempts |
| Successor realms needed state-machine version 6, which 6391ee76 reports without enforcing them | Version 7 |

The follower opens the snapshot and loads what a start would load. It does not scrub it: the leader has scrubbed its files, the link is authenticated, and a read from the page cache says nothing about the disk.

**Cost.** An installation loads the revocation log twice. A ledger that 6391ee76 has written keeps that build's suffixes until each realm changes, so a station that has both builds of 0.3.0 must upgrade its e6fd68b1 nodes first.

**Tests.** `follower_keeps_its_state_until_another_leader_sends_a_valid_snapshot`, the layouts in `realm.rs`, and `upgrade/snapshots_of_6391ee76_keep_generation`.
`rolling_upgrade_keeps_commits` missed the bug because it only waited for readiness. It and its twin for 6391ee76 now pass snapshots in both directions, and read from the node that has installed one.
