# A supplement without gaps restored a released realm

**Found by** a model, by reading. Another reproduced it.

**Symptom.** A station recovered from an old backup, and later from a newer one that had released 16 transferred realms. It then kept a governed copy of the start of one of them, with its bodies, and did not release it.

**Cause.** The first recovery had written a supplement from commit 0, without gaps. The index of every 16th volume includes earlier ones, so its size did not show a supplement, and the adoption took it for the realm's return.

**Fix.** For such a volume, the adoption subtracts the sizes of the merged indexes, which it takes from the catalog or the earlier manifests.

**Cost.** It reads those manifests again, usually 15, if the volume has one realm and begins at commit 0.

**Test.** `recovery_archive/gapless_supplement_restores_released_realm`.

**A second fix.** The volume still counted as a return if its index or both copies of one of those manifests were damaged. So did an ordinary volume in which the first recovery archived the start of such a realm.
No volume can show that a realm has not returned, so the station now decides after the recovery. It deletes the partial import once every node of the realm's present station has answered again, and the mirror shows no own tenure after the released one.
Until the recovery has ended and that station answers, the copy stays.

The tests are `recovery_archive/ordinary_volume_restores_released_realm` and `recovery_archive/damaged_index_restores_released_realm`.
