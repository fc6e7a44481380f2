# An import after a recovery enrolled an offboarded person again

**Found by** a model acting as tester.

**Symptom.** A person enrolled and was offboarded after the backup. The `enrolment import` that follows a recovery gave them a new code, and `enrolment approve` a credential under a new id.

**Cause.** The recovery loses the redemption, so the entry counted as expired. The import replaced it, and with it the record of its approval.

**Fix.** An entry with an approval, no redemption and no live grant has the status `lost`. The import names it and gives it no code until `enrolment remove`. That also holds if the revocation was lost.

**Cost.** A lost person who was not offboarded needs `person rotate-key`, or `enrolment remove`. Version 0.2.0 recorded no approvals, so its entries still count as expired (`upgrade/released_offboarding_allows_new_code`, expected to fail). Their roster entry and enrolment equal those of a person who never redeemed. The returned revocation has only a grant id, which depends on the lost key, so only refusing every code that a recovery expired could exclude them.

**Test.** `offboarding/recovery_enrols_offboarded_person`.

**Superseded** by [one replicated fact](../person-revocation.md), which closes what is open here and replaces the cases that ran an old program.
