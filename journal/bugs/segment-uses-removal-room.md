# One log segment could take every node past the limit of removals

**Found by** CI: `disk/full_station_refuses_removal` failed once.

**Cause.** With a budget of 16 MiB, erasures stop at 15.01 MiB. The log's next segment and a checkpoint then add up to 0.6 MiB. Removals stopped at 15.52 MiB,
and followers, which ask for a whole segment's room, at 15.26 MiB. In 8 passing runs the largest node ended at 15.08 to 15.59 MiB, so the case passed only because another node
had one segment less and became leader. With two nodes above 15.26 MiB, no revocation could have committed either.

**Fix.** Valid removals, whose number the memberships bound, may use 99% of the budget. So may a follower's log entries while no majority can take content.

**Rejected.** A margin of 2.5 segments after an erasure would leave erasures 110 KiB more than content.

**Test.** `removal_commits_after_every_log_has_grown_by_a_segment`. The row for removals in `erasures_leave_room_for_a_segment_and_removals_for_revocations` moved from 98% to 99.5% with the rule.
