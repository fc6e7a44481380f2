# A full member drops commits that its station has not archived (open)

**Found by** a model acting as tester: `recovery_archive/full_member_drops_unarchived_commits`.

**How it shows.** The station has no archive, and the member passes 80% of its budget and drops old commits. The station is then restored from an earlier backup. `recover` fails and names the realm, and the commits after the backup are lost.

**Cause.** From 80% a mirror [drops unarchived commits](mirror-drops-last-copy.md) while their station is connected and lists them.

**Attempt.** A build in which `must_drop_unarchived_commits` is always false pauses the station's realms instead, and passes the case.
It failed 9 of 12 sampled cases that drop history without an archive, such as `transfer/joiner_stalls_without_former_station` and `replication/paused_station_never_catches_up`.
A station has no archive by default. Its members could then never join or follow a realm that exceeds their budget, and a paused member applies no removals or redactions. The change was not kept.

**Left to try.** Pause only for a station that has an archive and is behind with it, or let a station announce the time of a backup that its operator has confirmed. Neither passes this case, which has no archive and no later backup.
