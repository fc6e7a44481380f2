# A complete list lacked a realm that was being transferred

**Found by** the history check, once in about 1,300 lists, at a follower of the former station. The history does not show which of these causes it met. All are from reading.

| Cause | Fix |
|---|---|
| The leader releases a realm once its own mirror has it. A follower applied that before its mirror had a commit, and a governed realm has no floor | The node remembers each release, also one that a snapshot covers, and its lists are incomplete until the mirror reaches it. A list is built again if a release overlaps it |
| That memory ended with the process, and after a checkpoint no restart applies the release again. A power loss could also take a follower's unsynced copy | The release becomes the realm's floor. It is durable before the next checkpoint, or the installation of a snapshot. This also makes `grant revoke --wait` ask every organization while the realm's members are unknown |
| A copy that was deleted between its selection and its read gave `unknown_realm`, which a list took for a lack of access | The list selects again, and otherwise fails with `replica_behind` |
| Each ledger left a realm to the other if that was ahead. A takeover between the two scans left it to neither | The ledger that is behind asks the one that is ahead |

**Rejected.** The replicated set of released realms would also cover a restart. But a realm that the organization has left may never reach a new mirror, and every list would then stay incomplete. A floor ends with the disk, and the stations' heads then replace it.

**Test.** `released_realm_is_lacking_while_the_mirror_has_no_copy` and `released_realm_is_lacking_after_a_restart`, for the first two causes. The other two need a thread to stall between two statements.
