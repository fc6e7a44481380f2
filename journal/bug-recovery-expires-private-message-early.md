# A recovery without an archive expires a private message early (open)

**Found by** a model acting as tester, in a review of 15f9b08. 3790743 does not have it.

**Symptom.** Retention was turned on after the backup. In the recovery, a member outside the circle reported first. The message was `gone` 15 s into a period of 40 s, although the circle's member had it.

**Cause.** `select_unexpired_bodies` judges a body that arrives after its commit by the commit's time, also without an archive.

**Status.** No fix was tried.

**Test.** `known/recovery_expires_private_message_early`, expected to fail.
