# A sibling's restart let posts use a full follower's reserve

**Found by** a model acting as tester. 3790743 has it too.

**Symptom.** While one follower restarted, the posts that another had missed used up its `reserved_disk_bytes`.

**Cause.** Without a writable quorum, the leader sent the full follower its whole backlog, also if no entry awaited a commit.

**Fix.** A follower that receives committed entries while its file system is full sends `FileSystemFull`. A leader with space then sends it entries only while one is uncommitted.
A follower whose budget alone is full still gets them, since they can let it release history.

**Cost.** One new message between siblings, which an earlier build drops with a warning. The first replication window, up to 8 MiB, still reaches the reserve.

**Tests.** `disk/sibling_restart_uses_reserve` and `full_follower_gets_no_backlog_that_no_commit_needs`.

**Open.** `uncommitted_content_sends_no_backlog_to_a_full_follower`: content that was in flight when the sibling stopped needs that follower, and so its whole backlog.
Holding it back would also hold up the erasures that wait behind it, so that was not built. A revocation needs the backlog in any case, because a log has no gaps.
