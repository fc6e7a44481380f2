# A recovery stalled at the disk budget after a skipped volume

**Found by** a model, by reading.

**How it showed.** With a budget of 32 MiB, one damaged volume and 48 MiB of later volumes, `station recover --skip-archive` never returned.

**Cause.** Volumes after a skipped one are replayed without being listed, and no round runs before the adoption ends. So their commits could not leave the disk.

**Fix.** From 60% of the budget, the adoption archives the imported commits itself. It runs no sweep and deletes no unlisted volume.
A replicated record precedes the first such volume, so that an attempt after a restart ignores the volumes of its own key epoch.

**A loss with the same cause.** The adoption ignored a volume's bodies of commits that were already listed, since listing the volume makes them readable. After a skipped volume it is not listed,
so a realm that had left and returned lost its private bodies. The adoption now writes a supplement with them.

**Tests.** `recovery_archive/unlisted_volumes_exceed_budget`, which also restarts the node during the adoption, and `recovery_archive/unlisted_supplement_loses_bodies`.

**Cost.** Such an adoption writes to the store, once every node runs 0.3.0. It waits while a supplement cannot be written.
