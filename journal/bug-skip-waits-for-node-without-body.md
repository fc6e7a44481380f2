# A skip waits for a former node that holds no absent body (open)

**Found by** a model acting as tester. It is the cost of [the fix for a missed invitation](bug-skip-before-invitation.md). 3790743 has no `--skip-bodies`.

**Symptom.** The former station's survivor had missed the new station's invitation and all private bodies. The takeover waited, and `doctor` said that the node "holds bodies".

**Cause.** `read_stored_body` gives a caller without a member no denial.

**Status.** No fix was tried. The message and station-operations.md should say "may hold".

**Test.** `known/skip_waits_for_former_node_without_body`, expected to fail.
