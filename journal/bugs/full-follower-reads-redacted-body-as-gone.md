# A follower answered `gone` for a body that was being redacted

**Found by** a tester, a model, in seed 91035 of the promise check of 0.3.0. A follower that had just been full answered `gone` for a post that was redacted 2 s into the read. Five targeted runs did not
reproduce it.

**A wrong guess.** The triage suspected that two views of the ledger decide one read. They can, but the later view is always asked about the redaction, so that gives `redacted` or `unavailable`.

**Cause,** from the code; the run's files are lost. A body that is erased without a redaction in the log reads as `gone`, because a recovery can lose a redaction. But an erasure can also be ahead of
the follower's log in two ways, and both need a follower that gets no entries, as a full one:

- A snapshot is the leader's last checkpoint in its present files, with the erasures of later redactions. Installing it is what ends the read's barrier.
- The archive is shared, and the leader erases there whatever the follower has applied.

**Fix.** One view decides, and it must be newer than the erasure. Such a body is `gone` only if the replica leads, or has passed a barrier that began after it got those bytes. Otherwise it is
`unavailable`, for which reads wait, and the replica starts a barrier.

**Tests.** `erasure_ahead_of_the_log_is_not_gone` and `archived_erasure_ahead_of_the_log_is_not_gone`, one for each way. Both give `gone` without the check.
