# A mirror released no more bundles while it kept releasing spans

**Found by** a model that ran the Rust tests under load. `bundle_is_released_with_its_commits_and_returns_with_them` failed in 14 of 72 runs, and always with 20 ms or more added to each fsync.

| How it showed | Cause | Fix |
|---|---|---|
| At 20 ms, no second cycle of the collection began within 60 s | The sweep ran up to the last pack, one pack per step, and each step's release added another. It ended only when no span was left to release | It ends at the packs that existed when the marking began. All later parts are marked |
| From 40 ms, "the bundles have not been released" | The test was wrong. It sealed 25 spans per second, and its injected usage never stopped the writer. Each checkpoint had more files to sync than the last, so its 300 rounds ended after one to three steps | Each round waits until the mirrors have dropped its commits. The limit is 30 rounds |

**Tests.** `bundles_are_released_while_spans_still_await_their_release`: without the fix the bundle goes after all 71 commits, with it after 22. The first test passes with 1 to 100 ms added.

**Cost.** None.

**Open.** The unthrottled form, with 300 rounds, was run again with the fix. It failed in 2 of 158 runs at a load of about 95 on 32 cores, in 2 of 8 with 4 to 14 ms, and in 5 of 5 with 20 to 80 ms added to each fsync.
A mirror releases one span per step, with a checkpoint and several fsyncs. With `span_bytes = 1` each round seals a span, so a slow disk leaves a backlog of dozens of spans, behind which the collection waits.
Releasing adjacent spans in one compaction could remove that, and was not built. The throttled form stays, because the other's outcome depends on the disk's speed.
