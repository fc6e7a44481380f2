# A listing during erasures crashed the node

**Found by** `records/erasure_hides_record_from_listing`, which is also the test. It failed in two of two runs on a loaded machine.

**Cause.** The key index can hold a record twice: under its hash, after an erasure of its value, and under the key of a later put. A page finds that when it reads the bodies, corrects the index and starts again. An unreleased change read all bodies of a page at once, and assumed one record for each put.

**Fix.** Each occurrence takes its own copy of the entry.
