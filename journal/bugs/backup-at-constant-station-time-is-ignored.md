# A backup is ignored while the station time is constant

**Found by** a model acting as tester. Caused by 9b210089: the case passes on 04353110.

**How it showed.** A station commits while its clock is 10 minutes ahead, and the clock is corrected. Until real time catches up, all its backups have one time. The second succeeds without a warning, and a full member stays paused (B-8).

**Cause.** `record_backup_time` identifies a backup by its station time, and takes the oldest unconfirmed entry with that time. It never removes an entry, so it records the first backup's counts again. By reading, a restart of the node or 16 more backups end that.

**Fix.** The command sends a random id with the download and with the confirmation, and the node finds the backup by time and id. Taking the newest entry is unsafe, since that backup may fail. Removing an entry at its confirmation leaves that of a failed backup for the next one.

**Cost.** An optional parameter `id` on two operator routes.

**Test.** `recovery_archive/backup_at_constant_station_time_is_ignored`.
