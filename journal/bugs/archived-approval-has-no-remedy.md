# `enrolment redeem` asked for a code that no import gives

**Found by** a model acting as tester.

**Symptom.** A person redeemed and was approved after the backup, and had not fetched the credential. After the recovery they were told to ask for a new code, but `import` counted them as approved.

**Cause.** The archive returns grants, but no redemptions. The station therefore cannot tell which key redeemed the code.

**Fix.** The error also names `person rotate-key` and the person's public key. That gives them a credential under their id.

**Cost.** None.

**Test.** `persons/archived_approval_has_no_remedy`.
