# A station ran in the past after its machine was paused

**Found by** a model acting as tester, in the [reference across restarts](corrected-clocks.md) of f46e16af.

**How it showed.** After a pause of two days with the node stopped, a hold of one hour still applied. A keyed transaction committed twice within seconds, across the restart that `doctor` advises.

**Cause.** The uptime of a paused virtual machine stands still, so the next start took the right clock for a jump, and ignored it. The first commit got a time of two days ago. The second restart accepted the jump, and the key's 24 hours had passed.

**Fix.** The reference was undone: a process trusts its first reading again. The bug that it had fixed refuses valid grants, which is the lesser harm.

**Tests.** `records/paused_machine_prolongs_hold` and `writes/accepted_jump_ends_new_key_stopped`.

## A pause of running nodes

It ended a key in the same way, also in the releases.

**Fix.** No key is dated while the leader ignores a jump. It postpones a transaction whose key is not in use with `station_unavailable`, and names the remedy. Repetitions are still answered.
A refusal would be taken as final, and sets no fence. Dating the key by the clocks is no option, since every member derives its expiry from the commit's time.

**Tests.** `writes/accepted_jump_ends_new_key`, whose first call may now fail while the jump is ignored, and `writes/ignored_jump_answers_repetition`.

**Cost.** New keys wait for the operator, as new holds do. Transactions without a key go on.

**No fix.** If the clocks are still two days behind when the machine resumes, and step later, a key that is used in between looks two days old (`writes/late_clock_step_ends_new_key`). Until that step, the station has no evidence of the pause.
