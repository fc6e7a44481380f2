# A recovery hid a returned realm that awaited dropped commits

**Found by** a model acting as tester: `recovery_transfer/returned_realm_awaits_commits_unreported`, which is also the test. Release 3790743 has the bug.

**How it showed.** A realm returned after the backup, and its members dropped commits. After the recovery it was closed, but neither `station recover` nor `doctor` named it.

**Cause.** A released realm never counted as awaiting commits, so the station also stopped asking for them.

**Fix.** It counts if a member has shown a commit after the release. `doctor` names every realm that awaits commits, also one of which the node has none, and realm lists are incomplete meanwhile.
