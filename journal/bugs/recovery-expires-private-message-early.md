# A recovery without an archive expired a private message early

**Found by** a model acting as tester, in a review of 15f9b08. 3790743 does not have it.

**Symptom.** Retention was turned on after the backup. In the recovery, a member outside the circle reported first. The message was `gone` 15 s into a period of 40 s, although the circle's member had it.

**Cause.** `select_unexpired_bodies` judged a body that arrived after its commit by the commit's time, also without an archive.

**Fix.** The cutoff that both imports use exists only with an archive. A body that the restored ledger has itself expired is not missing, so it is still not fetched again.

**Test.** `recovery_bodies/recovery_expires_private_message_early`.

**Cost.** Without an archive, such a body returns for another period if it had expired after the backup, like [the other messages](recovery-imports-expired-messages.md).
