# Returning the disk space of denied realms

**Problem.** A node that had left and denied a realm with 30 MB of messages kept all of them.

| Option | Verdict |
|---|---|
| Drop a realm when the organization leaves it | Not built. The answer `not_realm_member` comes from the realm's state, so it needs a durable tombstone that peers' head listings, sibling copies and the read gate all respect. It would also let another organization erase this one's audit copy by removing it |
| Erase the bodies and keep the commits | Not built. An erased body reads as `gone`, also after the organization has joined again |
| Drop the realms in `denied_realms` | Chosen. The operator names each realm, the policy already refuses its commits from every source, and lifting the denial is the same as recovering from a lost `mirror/` |

With the drop, the 30.7 MB mirror shrinks to 0.7 MB.

The floor of a dropped realm stays, so the node cannot serve an older state after the denial is lifted. The floor alone would have made reads wait for a fetch
that never starts, and lists of realms wait 30 s after each start. So the gate answers `forbidden` for an absent realm that the policy excludes.

## The Raft log and a dead follower

The report that a dead follower makes the leader keep 4 GiB of log did not reproduce. The larger limit applies only while the follower has sent a message within 1.75 s.
I guessed that openraft, which postpones a purge while a replication stream covers the entries, would block the purge anyway. The test
`dead_follower_does_not_extend_the_log_and_catches_up_from_a_snapshot` passes with the compaction code unchanged.
