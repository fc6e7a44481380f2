# A recovery deleted the restored copy of a realm that had returned

**Found by** a model acting as tester: `recovery_transfer/recovery_releases_returned_realm`, which is also the test. Release 3790743 has the bug.

**How it showed.** A realm left and returned after the backup. `station recover` exited with 0, and the bodies of a private circle were `gone`, although the backup had them. The archive lost them too.

**Cause.** One peer's report imported a mirror that another's had pulled only into the middle tenure. It took that tenure for the last, and released the realm.

**Fix.** No report releases a realm. The state machine refuses a release until the recovery has ended, or the realm's station has reported no commit beyond the mirror.

**Cost.** A recovery keeps the restored copies of transferred realms until the station signs again.
`recovery_transfer/unfinished_recovery_releases_left_realm` checks that they are still deleted.
