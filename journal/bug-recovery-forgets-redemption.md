# Open: a recovery forgets that an enrolment code was redeemed

**Found by** a model, by reading.

**How it shows.** A code is redeemed and approved after the backup. After the recovery, `enrolment redeem` accepts it with another key, although the station has an archive. The case does not try to approve that key.

**Cause.** The archive holds no redemptions.

**Not fixed.** No fix was attempted.

**Test.** `known/recovery_forgets_redemption`, expected to fail.
