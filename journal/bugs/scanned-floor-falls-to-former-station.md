# A paused mirror's head goes back after a missed transfer

**Found by** a model that tested the [second floor](paused-mirror-misses-recovery-and-transfer.md). **Open.**

**Symptom.** A member without disk space served commit 17 of a realm's next station. After its restart it reached only the former station, and served commit 14.

**Cause.** By reading: `lower_scanned_floor` asks `find_scanned_station`, which is empty after a restart, and then the stored head's station. That is the former one, which reports the transfer commit. The floor falls to it, durably.

**Likely fix.** Prefer `find_saved_station(realm, 0)`, the station of the last saved transfer. Saving can fail on a full disk, so a report that ends in a transfer should lower no floor either.

**Test.** `reads/paused_mirror_head_after_transfer`.
