# A station ran in the past after its machine was paused (partly open)

**Found by** a model acting as tester, in the [reference across restarts](corrected-clocks.md) of f46e16af.

**How it showed.** After a pause of two days with the node stopped, a hold of one hour still applied. A keyed transaction committed twice within seconds, across the restart that `doctor` advises.

**Cause.** The uptime of a paused virtual machine stands still, so the next start took the right clock for a jump, and ignored it. The first commit got a time of two days ago. The second restart accepted the jump, and the key's 24 hours had passed.

**Fix.** The reference was undone: a process trusts its first reading again. The bug that it had fixed refuses valid grants, which is the lesser harm.

**Tests.** `records/paused_machine_prolongs_hold` and `writes/accepted_jump_ends_new_key_stopped`.

**Open.** A pause of running nodes ends a key in the same way, also in the releases. `writes/accepted_jump_ends_new_key` is expected to fail. Untried: refuse new keys with a retryable error while a jump is ignored, and still answer repetitions.
