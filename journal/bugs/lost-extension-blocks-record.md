# A lost extension blocked a record for its client

**Found by** a model acting as tester: `recovery/lost_extension_blocks_record`.

**How it showed.** After a recovery had lost an `extend_hold`, every `update_record` of that Python or TypeScript client failed with `invalid_cursor`.

**Cause.** The client kept replacing the claim's version with the lost extension's.

**Fix.** A new generation drops the extensions from its first commit on, and a lost version is never replaced with an extension's. It costs nothing.

**Test.** `sdk/behaviour/test_lost_history.py`, and the case.
