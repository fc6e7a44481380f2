# An evicted listing counts for every worker (open)

- **Found by:** a tester, a model, that reviewed an earlier fix.
- **How it showed:** After listings of one circle under 1,024 worker names, a named worker that never listed cannot put an existing record that it has not read. The refusal does not clear.
- **Cause:** An evicted entry enters `unattributed_records` in `version_files.rs`, which has no worker id and yields `Unknown` for every name.
- **Fix:** None; the case is expected to fail, and no change was tried. Forgetting the listing would let its worker overwrite a record. Keeping every evicted pair of prefix and worker grows without bound with one name per process. A fix needs a bounded per-worker summary, which changes the file format.
- **Test:** `tests/cases/clients/evicted_listing_blocks_other_worker.py`.
