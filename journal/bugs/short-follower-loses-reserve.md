# Posts used up the reserve of a follower's file system

**Found by** a model acting as tester, in a review of 28f731f.

**Symptom.** With a `disk_budget` on all nodes and 280 MiB free on one follower, 160 MiB of posts left it no free space. It could write no checkpoint, also after a restart.

**Cause.** Since 28f731f a leader with a budget sends entries to a full follower for 8 s. It does not know whether that follower's budget or its file system is full.

**Fix.** For that time a follower with a full file system drops entries, if it sees a writable quorum without itself.

**Cost.** If the leader cannot reach a writable node that this follower can, commits wait up to 10 s.

**Test.** `disk/short_follower_loses_reserve`.
