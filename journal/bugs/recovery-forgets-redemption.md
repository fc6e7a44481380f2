# A recovery forgot that an enrolment code was redeemed

**Found by** a model, by reading.

**How it showed.** A code was redeemed and approved after the backup. After the recovery, `enrolment redeem` accepted it with another key.

**Cause.** Neither the peers nor the archive hold redemptions. Archiving them would still miss the latest ones, and stations without an archive.

**Fix.** A recovery expires every earlier code that has no stored redemption. `enrolment import` then creates a new code for each person who has no grant.

**Cost.** Unused codes must be sent out again after a recovery.

**Test.** `recovery_evidence/recovery_forgets_redemption`.
