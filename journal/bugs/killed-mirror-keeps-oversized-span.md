# A mirror that is killed during a replay stalls on its budget

- **Found by:** a tester, a model, that reviewed another fix. The build before that fix has it too.
- **How it shows:** A mirror with 32 MiB is killed after about 21 MiB of a backlog from many agents. After its restart 18 MiB stay unreleased, and it does not catch up.
- **Cause,** by reading: only a checkpoint saves the seals of spans, so the replayed tail becomes one span. Its commits keep its bundles marked, and `compact_span` has no room for them all.
- **Open.** No fix was tried.
- **Test:** `tests/cases/overload/killed_mirror_keeps_oversized_span.py`, an intermittent case, since the kill must precede a checkpoint.
