# A recovery expired messages early

**Found by** a tester (a model). A regression of [the fix for imported expired messages](recovery-imports-expired-messages.md).

**How it showed.** After its backup, a station without an archive took over a realm with old messages, or turned retention on. After a recovery those messages were `gone`, 4 s into a period of 40 s.

**Cause.** The import counted a message's age from its commit. Without an archive, it counts from the body's storage or from the start of retention, and the restore loses both times.

**Fix.** The earlier fix is undone for stations without an archive: the import of commits keeps every body.

**Test.** `recovery_bodies/recovery_expires_messages_early`, also with `--late-retention`. It is a slow case; `recovery_bodies/recovery_imports_expired_messages` would pass unexpectedly without this change.

**Cost.** Without an archive, a recovery again restores expired messages that a member has kept.

A body that arrives after its commit had [the same bug](recovery-expires-private-message-early.md).
