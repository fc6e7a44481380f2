# A roster enrolled an offboarded person again

**Found by** a model acting as tester.

**Symptom.** `enrolment approve` skipped a redemption as already enrolled, and approved it after that person's offboarding. If version 0.2.0 had approved a person and a recovery lost that, an import gave them a code after their offboarding.

**Cause.** The roster knew only of the approvals that the current version had made from it.

**Fix.** Import, approval and offboarding store the id of the person who has an entry's address. That entry gives no code and enrols no other person until `enrolment remove`.

**Open at the time.** If only version 0.2.0 or another machine has seen the person, the roster has no trace of them. After a recovery the entry looks like any unredeemed code: the revocation that peers return has a grant id, which depends on the lost key. A redemption that was pending throughout can also be approved.

**Cost.** One optional field in the roster.

**Test.** `offboarding/skipped_approval_outlives_offboarding`, `upgrade/released_approval_enrols_offboarded_person`. `upgrade/released_offboarding_allows_new_code` is expected to fail.

**Superseded** by [one replicated fact](../person-revocation.md), which closes what is open here and replaces the cases that ran an old program.
