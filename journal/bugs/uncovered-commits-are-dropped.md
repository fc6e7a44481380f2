# Mirrors dropped commits that the present station's backup lacked

**Found by** models that read the [earlier](earlier-backup-releases-transferred-realm.md) [fixes](backup-during-recovery-releases-commits.md). Each case below fails on 04353110. All but the last are in `recovery_archive`.

| Case | How it showed |
|---|---|
| `stopped_station_releases_transferred_realm` | An unknown announcement was the number 0, which also meant "no backup". A former station at 80% dropped the realm while the new one was down |
| `former_station_drops_own_tenure` | The mirror's head named the own organization, whose time was infinite. The copy dropped as it went, and the governed ledger was then released |
| `release_relies_on_dropped_mirror` | The release trusted a mirror that had dropped commits before the station's tenure |
| `replay_releases_transferred_realm`, `joiner_drops_tenure_of_former_member` | A replay went by the former station's announcement |
| `backup_before_takeover_releases_realm` | The backup was later than the transfer's commit and earlier than the import |
| `first_backup_in_recovery_releases_commits` | The backup was not confirmed, so the station still announced that it had none |
| `silent_partner_blocks_backups` | No backup was confirmed while any partner had not reported, so full members paused for good |
| `transfer/future_commit_times_keep_commits` | The transfer's time was later than every backup |

**Cause.** One time per station stood for the contents of a backup, and each path chose the station and the meaning of "unknown" for itself. A time cannot describe a realm that was imported.

**Fix.** The invariant: a node drops a commit only if the realm's present station has announced, in its current session, that its archive or last backup has that commit, or that it has neither.

- `find_coverage` selects the station and returns a commit count and a time, `NoBackup`, or `None`, which covers nothing. `find_release_limits` applies that to every policy except a realm that the organization has given up, and to the release of a governed copy.
- On `realmlog/4` the summary lists the realms that a time does not describe, with a count or with the next station. Counts are lower bounds, so a late or lost summary covers less.
- The node that streams a backup reads the counts after the barrier and before the checkpoint, and replicates them at the confirmation. A transferred realm needs one count per tenure, unless its times are in the future.
- A time counts for a transferred realm only if the tenure's first commit precedes it. That is all that a released station can show.

This deletes `awaits_archive` per policy, the infinite time of the own station, the default of 0 for a session without a summary, and the command's check of the recovery status with its wait.

| Alternative | Why not |
|---|---|
| Only the time of the tenure's first commit, with no new field | A member that is full before that commit, or an idle realm, never resumes |
| The station lowers its time after an import | One transfer pauses all its realms, and members get the first commit before the lower time |
| Counts for all realms | Work per second in realms times peers |

**A wrong first version** stalled the joiner for good. After its pause the former station's listing lacked the realm, which counts as lost commits, and a paused realm gets no page that starts the search for the later station. An announced transfer now lifts that, and a departure without a known station starts the search before the pause.
That version also let the new station tell joiners of its tenure, since a former station without a member does not know them. It failed while the new station was down, and let any organization pause a joiner. The former station now tells every peer a hash of the realm's id.

**Cost.** Every peer learns how many realms a station has transferred away, and one that knows a realm's id can recognize it. A station reads the tenures of its realms once per second. A replay of a tenure that exceeds the budget waits for the new station's next backup or round, and for its upgrade if it runs a released version with an archive. If the node restarts between a backup and its confirmation, the backup covers no commit.
A former station without room for two copies keeps the governed one and a part of the mirror until then, and later redactions do not reach the governed one. Releasing it earlier deletes the only copy outside the new station. Moving the files instead of copying them would remove that cost (`full_former_station`).

## What remains, by reading

- Commits that were dropped before a transfer have no copy but the new station's until its next backup (`recovery_archive/transfer_leaves_dropped_commits_without_copy`). The same holds for the bodies that a former station without a member must delete. Only a transfer that waits for a backup of its copy could prevent that.
- A full node goes by the earlier announcement while a summary is in flight, like one that dropped just before the transfer or the backup. A transfer and a confirmation send it at once, since two cases failed within the interval of 1 s. A gateway's relay, a confirmation at a follower and an invitation to a realm that has returned to a station still take that interval.
- A replay goes by the former station's time if that station or the node's gateway runs a released version, or beyond 4,096 announced realms (`recovery_archive/released_former_station_releases_replay`).
- While a realm is copied for a return transfer, its former station announces no departure, so a replay goes by that station's time. The departure should come from `list_moved_realms` while the copy exists.
- Beyond 65,536 relayed entries, a gateway omits stations from its summary, and its followers stop dropping their realms.
- After `recover --reopen`, a backup's counts may cover commits whose private bodies the station lacks.

## `older_backup` and `kept_commits` stay open

They are the two sides of [one argument](full-member-drops-unarchived-commits.md#without-an-archive-no-rule-keeps-both-promises), and counts do not change it. A member with `B` bytes that protects a backup must hold every later commit that it has applied. Protecting the oldest backup fixes `older_backup`, and pauses every member for good after `B` bytes, since no later backup helps. Protecting the last one pauses it until the next (`kept_commits`). Protecting none loses commits.
The room of the member's own station is a choice of where to pause, not a limit: the pause could come earlier, at the price of pausing members with half-empty disks. That needs shares below 80% of the budget, and was not built.
