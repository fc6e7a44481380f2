# A burst of writes made a follower discard its ledger

**Found by** a model, in the set-up of another case: `disk/burst_discards_follower_ledger` failed in 7 of 18 runs.

**Cause.** The follower's own log filled its budget for a moment, so it dropped an append. The leader repeats that after 2.6 s, and had purged the entries by then. The snapshot did not fit beside the old ledger.

- What a leader keeps for a follower that is catching up was still subject to the age limit, which is 1 s in the case.
- A leader above 80% of its budget kept entries for 8 s from the first moment that any were missing. A follower that stayed slightly behind through a longer burst lost them, however fast it was.

**Fix.** Entries that a reachable follower lacks have an age limit of at least a minute. The 8 s count from each entry's expiry. If the kept entries fill the leader's budget, it refuses content retryably, which slows the writer until the follower has them.

A follower that is more than 8 s behind at such a leader still needs a snapshot. Waiting for it would let one slow disk stop the station's writes.

**Cost.** With `checkpoint_interval_seconds` below 60, an erased body can stay in a leader's log for up to a minute while a reachable follower lacks it. The default is unaffected.

**Tests.** The case, `entries_that_a_reachable_follower_lacks_outlive_a_short_age_limit` and `leader_without_space_keeps_the_entries_for_a_follower_with_a_bounded_lag`.
