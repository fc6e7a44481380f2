# `enrolment redeem` refused an approval that was repeated after a recovery

**Found by** a model acting as tester.

**Symptom.** The person's credential no longer worked. `redeem` asked for a new file, and refused that file's key.

**Cause.** The guard against overwriting a credential required an identical bundle. A repeated approval has another one.

**Fix.** The guard accepts the file whose key redeemed the code, if its grant has the nonce of the approved one. The roster fixes that nonce for each code.

**Cost.** None.

**Test.** `persons/repeated_approval_locks_person_out`.
