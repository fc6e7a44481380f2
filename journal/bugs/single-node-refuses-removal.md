# A full station of one node refused to remove a member

**Found by** a model acting as tester, in a review of e73cb2d7, which caused it.

**How it showed.** Redactions took the use to 97 to 100% of a budget of 16 MiB, and `member remove` was refused, in 9 of 11 runs.

**Cause.** That commit let a single voter's erasures leave no room for a log segment. Its own next segment is larger than the room of removals.

**Fix.** Every node keeps that margin again.

**Cost.** Below a budget of 58 MiB, a single node's erasures stop up to 256 KiB earlier.

**Tests.** `disk/single_node_refuses_removal`. `erasures_leave_room_for_a_segment_and_removals_for_revocations` covers one node again, as it did before that commit, and replaces the test of the missing margin.
