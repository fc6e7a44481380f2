# A repeated approval enrolled an offboarded person again

**Found by** a model acting as tester, in a review of 6d7db31.

**Symptom.** After two interrupted approvals, with a renewal of the administrator between them, a third gave an offboarded person's key a new grant.

**Cause.** The second attempt replaced the roster's record of the first. The third had the second's grant id, and so skipped the check for an earlier grant.

**Fix.** Every repeated attempt checks whether the person has had a grant.

**Test.** `offboarding/approval_outlives_offboarding`.
