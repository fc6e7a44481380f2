# A recovery stalled on the new station's gateway

**Symptom.** `check simulate --seed 7 --kinds repeated_restore,realm_transfer,kill_leader`, in a build before d3605a82: "node 2 of gamma lists commit 121 and has not sent its log (the peer is overloaded or cannot sign)" for 60 s. Commit 121 was the lost station's transfer to gamma.

**Cause.** Node 2 was gamma's gateway and sent the realm to relays, so it had no history slots for members. It serves a caller that it has refused the same commit for 4 s. Since 85d40863 a recovery answers a refusal by searching for an intact prefix (121, 120, 119, 117, ..., 0), and each new number restarted the 4 s. A recovery needs every node's report, so no other source helped.

**Fix.** d3605a82 exempts a station's requests for its own tenures, also transferred ones, from the slots.

**Evidence.** In a debugger, `acquire_slot` got exactly that sequence with `slot_count` 0, and the other two nodes served commit 121. With the limit lifted for those requests once the stall had begun, the same run recovered with no violation.

**Wrong guesses.**

- That gamma had no certificate of the transfer. That would be `NotFound`, which has another message.
- That the failure had survived d3605a82. The binary had been built before a rebase that brought in the fix, and `nm` showed no `find_last_certified_number` in it. Name the commit of the binary, not that of the worktree.

**Test.** `a_busy_node_serves_a_station_the_commits_that_it_has_certified` covers the current station at a member with full slots. No test covers a former station at a gateway with relays.
