# Snapshots and restores allocated the holes of erased bodies

**How it showed.** After many large redactions a station used 2 of 64 MiB in files of 76 MiB. A node with an empty disk never rejoined, and a restored station refused content.

**Cause.** The budget counts allocated blocks, and both copies wrote every zero.

**Fix.** The receiver skips each 4 KiB block of zeros. That changes neither the snapshot's messages nor the backup's format, so it also holds for a leader or a backup of 0.3.0. The zeros still cross the network and fill the backup file.

**Tests.** `damage/redacted_bodies_block_rejoin`, `damage/zero_bodies_block_rejoin` and `recovery_archive/redacted_bodies_fill_restored_station`, which were expected failures.
