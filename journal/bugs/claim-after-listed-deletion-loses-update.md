# A claim after a listed deletion lost an update

- **Found by:** a tester, a model, by reading. The variant after a conflict was found by a model during the fix.
- **How it showed:** A worker saw a counter at 1. It was deleted, the worker listed it as absent, and another created it as 1. The first worker's `claim` and `put` succeeded, so two increments gave 1. After a failed claim, a record of any value was accepted.
- **Cause:** A listing keeps the entries of omitted keys, and `check_claim_listings` skipped every record with an entry.
- **Fix:** It skips only the version that the worker has seen. A conflict stores a fingerprint of the record's version, so a repeated claim succeeds for that version alone.
- **Cost:** A worker that has listed the prefix must also repeat a claim if only the version has changed, as after another worker's abandoned claim. The files do not say which keys a later listing omitted.
- **Tests:** `tests/cases/records/claim_after_listed_deletion_loses_update.py` and `claim_after_conflict_and_listing_loses_update.py`.
