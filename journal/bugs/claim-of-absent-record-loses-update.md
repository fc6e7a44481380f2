# A claim of an absent record allowed an overwrite

- **Found by:** a tester, a model.
- **How it showed:** `claim` reported `not_found`, another worker created the record, and the first worker's `put` replaced it. Commands and the MCP server both did so.
- **Cause:** `claim_record` returned before it stored an observation, so the put expected any version.
- **Fix:** A claim that finds no record or no value stores the same read as `get`. An extension does not: the next write must still expect the claim's version.
- **Cost:** As after `get`, the first claim after the record's creation fails.
- **Regression,** found by another model: without a worker name, that read failed every later claim (`tests/cases/records/polling_claim_never_succeeds.py`). Such a command's failed claim no longer counts as a read, but is stored apart, for puts only (`write-forgets-its-version.md`).
- **Test:** `tests/cases/records/claim_of_absent_record_loses_update.py`.
