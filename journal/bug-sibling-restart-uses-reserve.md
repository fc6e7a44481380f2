# A sibling's restart lets posts use a full follower's reserve (open)

**Found by** a model acting as tester. 3790743 has it too.

**Symptom.** While one follower restarts under heavy writes, posts can use up `reserved_disk_bytes` on another whose file system is full.

**Cause.** Without a writable quorum, the leader sends the full follower its whole backlog.

**Status.** No fix was tried.

**Test.** `archive/sibling_restart_uses_reserve`, expected to fail.
