# A restore of an unscrubbed first backup loses the later commits

**Found by** a model acting as tester. Caused by 1807e511: the case passes on 04353110.

**How it showed.** A station without an archive or damage takes its only backup with `--skip-scrub`. A full member drops the commits after that backup. After the restore, `station recover` exits with 1, the realm stays closed, and a confirmed post is lost (OPS-6). docs/station-operations.md says that "its members keep their commits", and the command warns of a pause.

**Cause.** `confirm_backup` sends nothing for such a backup. Without an earlier one, `read_backup_time` stays 0, which is `Coverage::NoBackup`, so members drop everything from 80%. By reading, a first backup whose confirmation fails has the same effect.

**Fix.** Every confirmation records that the station has a backup. One that skipped the scrub, or that the node has forgotten in a restart, covers no further commit: it has no counts, and the time `max(previous, EARLIEST_TIME)`.

**Cost.** Full members pause until a scrubbed and confirmed backup.

**What remains.** A first backup whose confirmation never commits, since its node is down or the station has no leader, is still unknown to the members. The command says so and exits with 0. Announcing a backup at its start would pause members after a failed one (`failed_first_backup_pauses_member`).

**Test.** `recovery_archive/only_unscrubbed_backup_loses_later_post` and `restart_before_first_confirmation_loses_post`.
