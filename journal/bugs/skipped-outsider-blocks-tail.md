# `tail --all` failed while a skipped organization was down

**Found by** a model acting as tester, in a review of ea460e7.

**Symptom.** After `station recover --skip-unreachable --reopen-all` every realm was open, but `tail --all` exited with status 6 until an unrelated organization returned. 3790743 printed the events.

**Cause.** `has_all_known_realms` was false throughout a recovery, which ends only once every organization has reported.

**Fix.** During a recovery it is false only while the node holds a realm that it does not serve.

**Test.** `recovery/skipped_outsider_blocks_tail`.
