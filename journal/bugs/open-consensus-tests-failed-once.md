# Two tests of the consensus failed once (open)

**Found by** running the crates' tests beside the system tests and 110 cases, on tmpfs. Each then passed 56 repetitions. Neither cause is proven, and neither test was changed.

| Test | How it showed | Suspected cause, from reading |
|---|---|---|
| `elected_node_with_a_damaged_snapshot_hands_over_before_its_first_commit` | The damaged node was elected up to term 12, and nothing committed in 60 s, although the intact node had its whole log | The intact node used up its two attempts in `damage_handovers.rs` while it was starting |
| `follower_without_room_takes_content_only_if_no_quorum_exists_without_it` | The full follower's log passed the content | The leader purged its log after 8 s and sent a snapshot, or the follower lost contact with its sibling for `CommitStall`'s 4 s |
