# An upgraded station with many records refuses content (open)

**Found by** a model acting as tester, in a review of 7d55275b, which causes it.

**How it shows.** A station with 105,000 records uses 10 of 16 MiB under 3790743. After the upgrade it refuses posts until records are deleted or the budget is raised.

**Cause.** The standby room keeps space for the next checkpoint, which writes the state beside its old copy.

**Not fixed.** Without that room the checkpoint passes the budget. Both hold only if a checkpoint writes a state in parts, which nobody has tried.

**Test.** `known/upgrade_refuses_posts_beside_large_state`, which is expected to fail.
