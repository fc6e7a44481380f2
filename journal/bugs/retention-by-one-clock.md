# One wrong clock erased messages everywhere, and expired ones returned

**Found by** models acting as testers, on real processes with libfaketime.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `retention/leader_clock_erases_messages`, `retention/wrong_clock_loses_messages_without_archive` | The leader's clock was ahead for 14 s. The archive, snapshots, backups and transfers then copied its expiry to the healthy nodes | Each ledger expired by its node's wall clock | Both ledgers take two bounds from the replica. A body is stamped with the lowest time that a majority of clocks has not passed, and at least station time. It expires by the time that a majority has reached, without implausible jumps |
| `retention/clock_jump_stops_retention` | After its clock was corrected, a node expired nothing for a year | An age mark in the future held up all later ones | Such marks, also stored ones, are lowered to the present |
| `retention/late_archive_outlives_retention` | A message that was archived late got a second period | A volume expired by the time of its round | It expires by its latest commit, and a backlog is archived in passes of a tenth of the period |
| `recovery_archive/recovery_restores_expired_messages` | A recovery fetched an expired message back into the archive | A tombstoned body counted as missing | A recovery adds no message past retention to a commit that the ledger or the archive holds |

Expiry is not a Raft command: the agreed time gives the same protection with no change of format or protocol, and also covers the mirror.

**Cost.** A node without a reachable majority expires nothing. While only a bare majority runs and one of its clocks is wrong, expiry is late. With retention, a round reads the first unarchived commit of each realm twice, and a backlog takes up to eleven passes.

**Tests.** `time_bounds.rs` of `realmlog-consensus`, `retention_frees_old_message_bodies_and_keeps_everything_else` of `realmlog-ledger`, `age_that_a_wrong_clock_recorded_restarts_and_is_never_overestimated` of `realmlog-store`, and the five cases.

**Left at the time.** A commit that a recovery got from a member came with the bodies that the member had kept, which then stayed for one more period, until [expiry counted from the commit](../message-expiry.md). A volume that a recovery supplements expires only after the volumes before it. A start with clocks far ahead and unequal settings were [fixed later](retention-expires-early.md).
