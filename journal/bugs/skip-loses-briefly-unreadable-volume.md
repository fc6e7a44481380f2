# A recovery that skipped damage lost a briefly unreadable volume

**Found by** a tester (a model), on real processes. A regression of [the fix for read errors](read-error-discards-later-volumes.md).

**How it showed.** `station recover --skip-archive --wait 12` skipped one missing object. Reads of another, intact object then failed with EIO for 5 s. Its realm lost that and all later archived commits, and the command succeeded.

**Cause.** Three failed reads within one second made an object damaged, and a recorded skip tolerates all damage for the rest of the import.

**Fix.** The skip's record holds `--wait`, and the import retries each failing read for that long. Missing and corrupt objects are skipped at once.
Skipped damage also leaves the recovery's status, so the command waits the full `--wait` for a later outage of the store.

**Test.** `recovery_archive/skip_archive_loses_briefly_unreadable_volume`.

**Cost.** After a skip, each read of a permanently inaccessible object delays the import by `--wait`; a manifest is read up to three times. There is one new request from a follower to its leader.
