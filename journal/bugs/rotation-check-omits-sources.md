# The check before a rotation asked fewer sources than a recovery

**Found by** a model acting as tester: `recovery/rotation_ignores_later_member` and `recovery_archive/rotation_ignores_archived_commits`.

**How it showed.** After a rollback and a rotation, `recover` exited with 0 without a confirmed post.

**Cause.** [The check](rotation-after-rollback-loses-commits.md) asked only the partners in the rolled-back ledgers, and not the archive.

**Fix.** It asks the whole directory, and searches the archive's unlisted volumes. An organization without a known realm gets 0.1 s, and is then asked in the background.

**Cost.** One listing of the archive and one call to each node for each rotation. While any of them is silent, a stolen retired key can make claims in a recovery.

An organization that the rolled-back directory lacks was not asked. That was [fixed later](rotation-hides-rollback.md).

**Tests.** The two cases.
