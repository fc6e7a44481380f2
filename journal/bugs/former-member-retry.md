# After a transfer, a former member's retry stayed unknown for ever

**Found by** a model acting as tester: `writes/former_member_retry_never_ends`.

**Cause.** A removed organization's copy of the log ends before the transfer, so it asks the former station, which has released the realm.

**Fix.** The former station answers from its mirror, if that shows the organization without a member, at or after the event's basis. No copy can commit from then on, by rule V8.
An event in the mirror gets a receipt, provided that this station ordered its commit. Any other gets `not_realm_member`.

**What remains.** A former station that no longer has a mirror of the realm cannot know, and answers `unknown`.

**Test.** `transfer::retry_outcomes::former_member_learns_its_outcomes_after_a_transfer`.
