# A paused mirror's head goes back after a missed transfer

**Found by** a model that tested the [second floor](paused-mirror-misses-recovery-and-transfer.md).

**Symptom.** A member without disk space served commit 17 of a realm's next station. After its restart it reached only the former station, and served commit 14.

**Cause.** By reading: `lower_scanned_floor` asks `find_scanned_station`, which is empty after a restart, and then the stored head's station. That is the former one, which reports the transfer commit. The floor falls to it, durably.

**Fix.** A report lowers the floor only if the node has read the reported head, and the reporter is still the station after it. A former station's report ends in its transfer, so it lowers nothing. Preferring the saved station was rejected: saving can fail on a full disk.

**Cost.** After a recovery, the floor falls only once the scan has reached the recovered head.

**Test.** `reads/paused_mirror_head_after_transfer`.
