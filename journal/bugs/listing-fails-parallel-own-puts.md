# Parallel puts of one credential conflicted after a listing

- **Found by:** a tester, a model, that reviewed an earlier fix.
- **How it showed:** After one listing, 17 to 21 of 40 parallel puts without a worker name failed with `version_conflict`.
- **Cause:** Such a put expects the exact version of the caller's last write, so that it cannot overwrite another actor's. A parallel put of the same actor changed that version.
- **Fix:** After a conflict, `write_record` resolves the expected version again and repeats the write. It stops if another actor wrote last, if the version is unchanged, or after 1,000 repetitions.
- **Cost:** Each conflict costs another resolution and write.
- **Test:** `tests/cases/records/listing_fails_parallel_own_puts.py`.
