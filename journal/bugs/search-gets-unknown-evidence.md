# A search of dropped history failed with `unknown_evidence`

**Found by** a model acting as tester: `reads/search_gets_unknown_evidence`.

**How it showed.** A slow search by author got a permanent error.

**Cause and fix.** The mirror collected bundles between the fetch of a block and the use of its signers. Any read of dropped events had this race. A missing bundle of a committed event is now the retryable `storage_unavailable` in pages, searches, streams and reads by id. A collection invalidates the cached blocks, so the retry fetches the bundles again.

**Test.** The case.

**Cost.** Such a read runs twice.
