# The disk budget missed some writes and counted others twice

**Found by** models that ran the Rust tests on a loaded machine, where 3 of 4 runs failed.

| Test | How it showed | Cause | Fix and its test |
|---|---|---|---|
| `snapshot_replaces_a_state_beside_which_it_does_not_fit` | The data directory exceeded the budget in 2 of 8 runs | A snapshot's chunks arrive in any order. A measurement between two of them removed the hole from the count, and filling it added nothing | A filled hole is counted: `budget_counts_a_hole_that_is_filled_after_a_measurement`, which fails without the fix. Then 28 of 28 runs passed |
| `join_transfer_and_refill_stay_within_the_budget_while_own_realms_commit` | The station refused its own realm's events as full in 3 of 13 runs | A write in progress counted as reserved and as written. A compaction reserved nothing. Two imported runs did not fit between the limits for history and for content | Each write counts once, compactions reserve, and an imported page is at most 1/128 of the budget: `write_in_progress_does_not_count_twice_toward_exhaustion` |
| `mirror_without_room_for_the_basis_window_fetches_an_old_basis` | No pack after 60 s. Blocking the link reproduced it | The test was wrong: a mirror drops nothing while its station is away, and its first compaction raced the connection | The test connects first. Its assertions and limits are unchanged |

Three timeouts that remained had [other causes](history-waits-for-pacing.md).
