# An earlier recovery's supplement blocked a later recovery

**Found by** a tester (a model), on real processes. Release 3790743 has the bug.

**How it showed.** A realm was transferred away between two backups. After a recovery from the older one, a recovery from the newer one failed for ever with `wrong_commit_number`.

**Cause.** The first recovery wrote a supplement that begins at commit 0 and has gaps. The second took it for the return of the released realm.

**Fix.** The adoption recognizes a supplement by its gaps or by the size of its index, and imports none of its commits into a released realm.

**Test.** `recovery_archive/supplement_blocks_later_recovery`.

**Cost.** None.

It missed [a supplement without gaps whose index merges earlier ones](gapless-supplement-restores-released-realm.md).
