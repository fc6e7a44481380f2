# An upgraded station with many records refuses content (open)

**Found by** a model acting as tester, in a review of 7d55275b, which causes it.

**How it shows.** A station with 105,000 records uses 10 of 16 MiB under 3790743. After the upgrade it refuses posts until records are deleted or the budget is raised.

**Cause.** The standby room keeps space for the next checkpoint, which writes the state beside its old copy.

**Not fixed.** Without that room the checkpoint passes the budget. Both hold only if a checkpoint writes a state in parts or as a difference. No code was tried: that changes the storage format and the snapshots that nodes of 0.2.0 install during a rolling upgrade.
Letting the room overlap the budget's last tenth would gain about 1.5%, because a mirror's last write may already end at 98.5%.

**Not undone.** The earlier bug is worse where the budget stands for a real limit, such as a quota. The checkpoint then fails, so the Raft log is never purged, redacted bodies stay in it, and deleted records free nothing.
The present refusal is retryable, `doctor` names its cause, and erasures and revocations still commit.

**Test.** `upgrade/upgrade_refuses_posts_beside_large_state`, which is expected to fail.
