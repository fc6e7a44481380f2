# A mirror that is killed during a replay stalls on its budget

- **Found by:** a tester, a model, that reviewed another fix. The build before that fix has it too.
- **How it shows:** A mirror with 32 MiB is killed after about 21 MiB of a backlog from many agents. After its restart 18 MiB stay unreleased, and it does not catch up.
- **Cause,** by reading: only a checkpoint saves the seals of spans, so the replayed tail becomes one span. Its commits keep its bundles marked, and `compact_span` has no room for them all.
- **Fix:** each seal also creates an empty file that is named after it, until a checkpoint saves it. It needs no fsync, because any subset of the seals is valid, and 0.3.0 deletes it as an unlisted file. A record in the log would have changed the format. A power loss can still lose the markers of its last seconds, with most of that tail.
- **Tests:** `seals_after_the_last_checkpoint_survive_restarts`, and `tests/cases/overload/killed_mirror_keeps_oversized_span.py`. With 20 ms added to each fsync, so that the kill precedes a checkpoint, that case failed 3 of 3 times without the fix and passed 3 of 3 with it.
