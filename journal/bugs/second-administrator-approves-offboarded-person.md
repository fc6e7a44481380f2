# After a recovery, another administrator's approval enrolled an offboarded person

**Found by** a model acting as tester.

**Symptom.** A person had redeemed before the backup, and was approved and offboarded after it. A plain `enrolment approve` with another administrator's credential made their key work again.

**Cause.** The recovery returns the revocation but not the grant. Another administrator's grant has another id, and the roster could not tell a lost grant from one that was never issued.

**Fix.** The roster records that the station confirmed the grant. If that grant is lost, `approve` issues only the same one again, which the station refuses if it is revoked.

**Cost.** Another administrator needs `enrolment remove` and a new code.

**Test.** `offboarding/second_administrator_approves_offboarded_person`.
