# A supplement without gaps restored a released realm

**Found by** a model, by reading. Another reproduced it.

**Symptom.** A station recovered from an old backup, and later from a newer one that had released 16 transferred realms. It then kept a governed copy of the start of one of them, with its bodies, and did not release it.

**Cause.** The first recovery had written a supplement from commit 0, without gaps. The index of every 16th volume includes earlier ones, so its size did not show a supplement, and the adoption took it for the realm's return.

**Fix.** For such a volume, the adoption subtracts the sizes of the merged indexes, which it takes from the catalog or the earlier manifests.

**Cost.** It reads those manifests again, usually 15, if the volume has one realm and begins at commit 0.

**Test.** `known/gapless_supplement_restores_released_realm`.

**What remains.** The volume still counts as a return if its index or both copies of one of those manifests are damaged. So does an ordinary volume in which the first recovery archived the start of such a realm. No fix was attempted.

- `known/ordinary_volume_restores_released_realm` is expected to fail. Its first recovery does not know the new station. One that asked or skipped that station did not archive the realm.
- `known/damaged_index_restores_released_realm` failed in 2 of 4 runs, probably because a supplement must fall on a 16th volume.
