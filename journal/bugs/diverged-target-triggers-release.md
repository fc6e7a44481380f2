# A former station deleted bodies that the new station had never imported

**Found by** a model acting as tester, in a review of 4df8514. 3790743 kept them.

**Symptom.** After `--reopen-all` had forked a realm, its owner repeated the lost transfer. The former station released the realm, and a body that it had confirmed since was in no file of any organization.

**Cause.** The new station confirmed that its log continues after the transfer's commit number. That log was the other branch.

**Fix.** The request names the transfer's hash, and the new station must have that transfer.

**Test.** `recovery_transfer/diverged_target_triggers_release`, which fails without the comparison of the hash.

**Coverage.** A transfer of a recovered realm to a station that is down is now refused, so the case asserts that refusal and no longer reaches the comparison of hashes.
