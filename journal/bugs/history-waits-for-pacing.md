# A join or a transfer under a disk budget waited for delays of its own

**Found by** models that ran the Rust tests on a loaded machine: 1 of 4 runs had timeouts of 60 s. A model's fault check had also seen nodes at the end of their budget take 31 to 50 s to serve a realm.

| How it showed | Cause | Fix |
|---|---|---|
| `not_realm_member` in `join_transfer_and_refill_stay_within_the_budget_while_own_realms_commit`. Adding 15 ms to each `fdatasync` reproduced it | History is released only after a checkpoint, whose write-back pauses for 80 fsync latencies per MiB. At 15 ms, a full node freed under 1 MiB/s | The write-back does not pause while a writer waits for room |
| That test's import of 96 MiB took 40 s | An import waits until every replica has its last run but one, and the leader deferred that run for 200 ms for the follower outside the quorum | The import ends the deferral |
| "has a pack" in `mirror_without_room_for_the_basis_window_fetches_an_old_basis`. Blocking the link during the first compaction reproduced it | The test was wrong. It took a remote prefix as the sign of a pack, but a compaction before the station's listing of heads drops nothing | It waits for the pack itself, and passes in either order. Its assertions and limits are unchanged |
| "history is dropped" in `joining_mirror_at_its_budget_drops_history_before_it_is_a_member`, in 29 of 150 runs on four cores | A realm that its station's listing lacks is kept until its head advances, which a full mirror's cannot | From 80% of the budget, the mirror asks that station for a new listing every 6 s: `full_mirror_drops_a_realm_that_an_earlier_listing_lacked` |
| The same timeout after that fix, and unreleased bundles in 18 of 24 runs of `bundle_is_released_with_its_commits_and_returns_with_them` on four cores | A step either swept a pack, if `maintenance_interval` had passed, or released a span. Once a step took that long, none released | A timed sweep is followed by the release. The same runs then passed 50 of 50 and 24 of 24 times |

The timeout of `realm_larger_than_the_budget_is_transferred_in` did not reproduce at 15 ms. Its import waits for the same checkpoints.

**Tests.** `one_step_takes_the_whole_backlog_only_while_pacing_is_suspended_or_room_is_awaited`. The first test above passes with the 15 ms, and without them took 18 s instead of 65 s, at load averages of about 15 and 50.

**Cost.** While a writer waits for room, a checkpoint's fsync can delay commits by the time that the device needs for its backlog.
