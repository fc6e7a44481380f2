# A full member drops commits that its station has not archived or backed up

**Found by** a model acting as tester: `recovery_archive/full_member_drops_unarchived_commits`.

**How it shows.** The station has no archive, and the member passes 80% of its budget and drops old commits. The station is then restored from an earlier backup. `recover` fails and names the realm, and the commits after the backup are lost.

**Cause.** From 80% a mirror [drops unarchived commits](mirror-drops-last-copy.md) while their station is connected and lists them.

**Attempt.** A build in which `must_drop_unarchived_commits` is always false pauses the station's realms instead, and passes the case.
It failed 9 of 12 sampled cases that drop history without an archive, such as `transfer/joiner_stalls_without_former_station` and `replication/paused_station_never_catches_up`.
A station has no archive by default. Its members could then never join or follow a realm that exceeds their budget, and a paused member applies no removals or redactions. The change was not kept.

**Fix for a station with an archive.** Such a station announces a time above zero, also before its first round. A member never drops its later commits, and pauses its realms when its share is used. Other stations' spans are compacted around them.
The kept commits [took the shares of other stations](unarchived-commits-take-other-shares.md) at first. The test is `recovery_archive/full_member_drops_during_archive_outage`, whose control shows that the member catches up.

**Cost.** A member whose budget is below 25 minutes of writes lags by up to that time. During a long outage of the store, a full member serves none of that station's paused realms.

**Fix for a station with backups.** Without an archive, the station replicates the time of its last backup and announces it as its archived time, so the same rule applies. A restore of the last backup then gets back every commit that a member has applied. The test is the case.
The command [confirms each backup](failed-backup-releases-commits.md) once it is durable. A backup [covers no realm that came later](earlier-backup-releases-transferred-realm.md).

**Cost.** This is the table's second row. A member whose budget is below the traffic between two backups pauses until the next one, for good if none follows. Backed-up commits go from 60% of the budget instead of 80%, which matters for the restore of an earlier backup.
The kept commits also take the room of the member's own station: with a budget of 96 MiB, it refused content after 6 MB (`disk/partner_backup_fills_member`, open). A model that tested the fix kept it, since a backup, an archive or a larger budget ends that state without loss. It found no cheap rule:

| Rule | Verdict |
|---|---|
| The announcement lapses after some days, or when the own station needs room | Drops a possible only copy |
| Keep the first commits after the backup, and drop later ones | Follows, and keeps as long a prefix as the pause. But a mirror can release only a prefix of a log, and the recovery would need an override |
| Pause at half of the budget | Leaves room to the own station, and pauses members whose disks are half empty |

The cases that need a member to drop commits after a backup now inject `hides_backups`, which is what a station of 0.3.0 does.

**What remains.** The restore of an earlier backup, or of none, as argued below. A member with its own archive could keep those commits there: it would upload each block of `dropping/fetch.rs` before the drop and use the store as one more source, which the anchors already verify. Redactions would have to rewrite those objects. That was not built.

## Without an archive, no rule keeps both promises

This argument is a model's. Another model has checked it, and accepts it where neither the station nor the member has an archive. If only the member has one, the table's fourth row is a costly fix, so that part stays a bug.

- **Following:** while the station is connected, a member applies every commit within its budget `B`, whatever the realm's size (`transfer/joiner_stalls_without_former_station`, `replication/paused_station_never_catches_up`).
- **Recovery:** after a restore of any backup, every commit that the member has applied comes back.

Take one station and one member, neither with an archive. Take a backup, and post more than `B` bytes of random bodies. By the first promise the member applies them all. Now destroy the station's disk.
What remains is the backup, which is independent of those bodies, and at most `B` bytes at the member. There are more possible histories than contents of `B` bytes, so two histories leave the same remains, and a recovery returns the wrong one or none for one of them.
The argument uses no property of the protocol, so no announcement helps. A rule can only choose which promise to break.

| Rule | Verdict |
|---|---|
| Always pause | Breaks the first for every station with the default configuration. The station goes on confirming, so a restore still loses all but `B` bytes. It keeps a usable prefix, which dropping does not |
| Pause for commits after the station's last backup | Passes the case, and all cases without a backup. But one backup then stops members that no backup would stop, for good if it is the last. A restore of an earlier backup, or of none, still loses commits |
| The station refuses content while members are full | Keeps both, and breaks a third: any member could stop a realm by claiming a full disk |
| The member writes the commits to its own archive | Keeps both where it has one, since `B` is then unbounded. It needs volumes, erasure and recovery for foreign realms, which is a new feature, and the case has no such archive |
| Members share the history among themselves | Raises `B` to the sum of the budgets |

The remaining loss is visible: `recover` fails and names the realm. An archive at the station, `kept_realms` at one member, or more frequent backups each remove a premise.
