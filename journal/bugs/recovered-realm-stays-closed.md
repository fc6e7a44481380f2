# A realm stayed closed although peers held its commits

**Found by** a model's review, and by a model acting as tester: `forks/split_history_keeps_realm_closed`, `recovery_transfer/second_recovery_refuses_returned_commits`.

**How it showed.** One member held the start of the lost commits and another the rest, and the result depended on their order. A holder that returned later was never asked, and the documented second recovery refused its commits.

**Cause.** A peer that had dropped commits counted as reported and was not asked again. The second halt raised the lowest accepted key epoch above the one that had certified them.

**Fix.** A realm that awaits commits has a replicated mark with that key epoch. Before the recovery ends, and at most every 60 s afterwards, the leader asks every node again for those realms alone, until a round brings nothing new.
It then imports the realm, starts its generation and opens it. The mark also lets the status name a realm of which the station has no commit.
The new test showed one more fault: in a second recovery, a member that had dropped the commits never counted as reported, because its certificate was of the earlier key. Such a claim is now ignored.

**Cost.** While a realm awaits commits, the leader makes one call per minute to each node of the directory.

**Tests.** `dropping::dropped_commits_that_return_after_two_recoveries_open_their_realm`, and both cases.
