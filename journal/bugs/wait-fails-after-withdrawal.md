# `grant revoke --wait` failed for a withdrawn organization

**Found by** a model acting as tester.

**Symptom.** After the documented withdrawal, every `--wait` exited with 6 until the nodes restarted.

**Cause.** The list of partners keeps every organization that has shared a realm since the process started.

**Fix.** The wait omits an organization that is withdrawn and is in no realm.

**Cost.** None.

**Test.** `reads/wait_fails_after_withdrawal`.
