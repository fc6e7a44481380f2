# A skip waited for a former node that held no absent body

**Found by** a model acting as tester. It was the cost of [the fix for a missed invitation](skip-before-invitation.md). 3790743 has no `--skip-bodies`.

**Symptom.** The former station's survivor had missed the new station's invitation and all private bodies. The takeover waited, and `doctor` said that the node "holds bodies".

**Cause.** That node gave a caller without a member no denial, which would tell a stranger where its log ends.

**Fix.** It fetches the transfer's commit from the caller. If its own station's current key has certified a transfer to that caller, it answers as it does a member.

**Cost.** One page request per call. If that key has been retired since the transfer, the skip still waits, so `doctor` says "may hold".

**Tests.** `recovery_bodies/skip_waits_for_former_node_without_body`, and `recovery_bodies/skip_misses_former_node_before_invitation` for a node that holds a body.

**Open at the time.** `recovery_bodies/skip_waits_after_former_key_rotation` shows the wait after a retired key, and is expected to fail. No fix was attempted.

**Since then.** `recovery_bodies/skip_waits_after_former_key_rotation` passes, and is no longer expected to fail.
