# Open: a station starts in the past after its machine was paused

**Found by** a model acting as tester, in the [reference across restarts](corrected-clocks.md). Both cases pass without that file.

The uptime of a paused virtual machine stands still. If its node was stopped for the pause, the next start takes the right clock for a jump, and ignores it.

| How it showed | Cause | Test, expected to fail |
|---|---|---|
| A hold of one hour still applies after two days, and every new hold is refused | Station time continues from before the pause until a second restart | `records/paused_machine_prolongs_hold` |
| A keyed transaction commits twice within seconds | The first commit has a time of two days ago. The next restart, which `doctor` advises, accepts the jump, and the key's 24 hours have passed | `writes/accepted_jump_ends_new_key` |

By the code, a pause of running nodes has the same effects, also in earlier builds.

**Likely fix.** Trust a process's first reading again, which brings back `persons/start_with_wrong_clock_expires_grants`. Or refuse new idempotency keys, like new holds, while a jump is ignored, which leaves the first row. Ending old holds needs a time from outside, such as a peer's or the operator's.

**What held.** A node that is stopped for two days while the uptime advances, as tested in a time namespace, ignores no jump. During the ignored jump, expired tokens and grants neither read nor post, and new messages do not expire early once it is accepted.
