# A mirror released no more bundles while it kept releasing spans

**Found by** a model that ran the Rust tests under load. `bundle_is_released_with_its_commits_and_returns_with_them` failed in 14 of 72 runs, and always with 20 ms or more added to each fsync.

| How it showed | Cause | Fix |
|---|---|---|
| At 20 ms, no second cycle of the collection began within 60 s | The sweep ran up to the last pack, one pack per step, and each step's release added another. It ended only when no span was left to release | It ends at the packs that existed when the marking began. All later parts are marked |
| From 40 ms, "the bundles have not been released" | The test was wrong. It sealed 25 spans per second, and its injected usage never stopped the writer. Each checkpoint had more files to sync than the last, so its 300 rounds ended after one to three steps | Each round waits until the mirrors have dropped its commits. The limit is 30 rounds |

**Tests.** `bundles_are_released_while_spans_still_await_their_release`: without the fix the bundle goes after all 71 commits, with it after 22. The first test passes with 1 to 100 ms added.

**Cost.** None.
