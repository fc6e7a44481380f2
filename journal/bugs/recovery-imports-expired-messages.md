# A recovery imported expired messages

**Found by** a tester (a model), on real processes. Release 3790743 has the bug.

**How it showed.** A message after the backup had expired. After the recovery it read `available` for another period, and a later member received it.

**Cause.** The import of commits took all the bodies that a member had kept, and the ledger counts a body's age from its storage. The adoption of the archive had the same mistake.

**Fix.** With an archive, both imports omit the messages whose commit is past retention. Without one, that [lost messages](recovery-expires-messages-early.md) and was undone, so the bug stayed open there.

**Test.** `recovery_bodies/recovery_imports_expired_messages` has no archive, and is expected to fail. The fix with an archive has no test of its own.

**Cost.** None.

**Also open at the time.** `recovery_bodies/recovery_restarts_retention`: a message that has not yet expired at the recovery gets a whole new period in the local files, as does one of the last 10 s before the backup.
[Single erasures](transfer-restarts-retention.md) could remove them, but the age marks were lost with the disk. Commit time is no proof without an archive, since retention may have been turned on later,
and a member's record of the station's setting is unsigned.

**Fixed later** by [one expiry time per message](../message-expiry.md).

**Since then.** `recovery_bodies/recovery_imports_expired_messages` passes, and is no longer expected to fail.
