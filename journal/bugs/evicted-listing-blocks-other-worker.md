# An evicted listing counted for every worker

- **Found by:** a tester, a model, that reviewed an earlier fix.
- **How it showed:** After listings of one circle under 1,024 worker names, a named worker that never listed could not put an existing record that it had not read. The refusal did not clear.
- **Cause:** An evicted entry enters `unattributed_records` in `version_files.rs`, which has no worker id and yielded `Unknown` for every name.
- **Fix:** An evicted listing is also noted, as a hash of its prefix and worker, in one of 256 eviction files. It then counts only for that worker. A bounded summary was rejected: it must eventually forget a worker or block all.
- **Cost:** 8 bytes for each evicted listing, for good. A version file's entry has one more byte; no release has written that format.
- **Test:** `tests/cases/records/evicted_listing_blocks_other_worker.py`.
