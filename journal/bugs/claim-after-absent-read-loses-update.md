# A claim after a read of absence lost an update

- **Found by:** a tester, a model.
- **How it showed:** A worker read a key as absent, by `get` or `list`, and another created it. The first ran `claim` and `put`, and two confirmed increments gave 1.
- **Cause:** Absence had no fingerprint, so the claim compared nothing, and it ignored listings. It then replaced the remembered version with its own.
- **Fix:** Absence has a fingerprint that no value has. A worker's claim of an unseen record fails once unless the record precedes the worker's listings of its prefixes.
- **Cost:** Such a claim must be repeated, or follow a read. `mcp/mcp_cancelled_claim_loses_update` therefore cancels its second claim, and `named_worker_reads_and_writes_in_any_order` lists last.
- **Test:** `tests/cases/records/claim_after_absent_read_loses_update.py`.
