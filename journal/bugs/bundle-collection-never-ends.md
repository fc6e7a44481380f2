# A mirror released no more bundles while it kept releasing spans

**Found by** a model that ran the Rust tests under load. `bundle_is_released_with_its_commits_and_returns_with_them` failed in 14 of 72 runs, and always with 20 ms or more added to each fsync.

| How it showed | Cause | Fix |
|---|---|---|
| At 20 ms, no second cycle of the collection began within 60 s | The sweep ran up to the last pack, one pack per step, and each step's release added another. It ended only when no span was left to release | It ends at the packs that existed when the marking began. All later parts are marked |
| From 20 ms, "the bundles have not been released" | Each step of the collection waited for the release of a span, with its checkpoint and fsyncs: also a step that only changed the state, or marked 4 MiB | Between two releases, the collection marks as many bytes as a span has, and goes on to the first pack of its sweep. What it marks and removes is unchanged |
| The same, and each release took longer than the last | With `span_bytes = 1` the writer sealed 25 spans per second, so each checkpoint had more files to sync than the last | While a short mirror has a span to release, its writer seals none below `segment_bytes`. A server never sets `span_bytes` below that, so only users of the library are affected |

The first test was throttled for a while, which hid the last two causes. It has its original workload and limit again. Its failures with the first fix alone, and with all three, at a load of about 80 on 32 cores:

| Added to each fsync | First fix | All three |
|---|---|---|
| Nothing | 2 of 158, and later 0 of 12 | 0 of 170 |
| 20, 40 and 80 ms | 10 of 10 each | 0 of 10 each |
| 150 ms | Not run | 0 of 5 |

**Tests.** `bundles_are_released_while_spans_still_await_their_release`: without the first fix the bundle goes after all 71 commits.
`collection_steps_do_not_each_wait_for_a_release`: after 7 or 8 commits without the second fix, and 4 or 5 with it.
`writer_seals_no_small_spans_during_a_slow_release`: 20 new segments without the third fix, and at most 1 with it.

**Cost.** While a cycle marks, each release waits for a scan of up to `span_bytes` instead of 4 MiB. The total that a cycle scans is the same.
