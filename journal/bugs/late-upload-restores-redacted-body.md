# A late upload restored a redacted body in the archive

**Found by** a model acting as tester.

**How it showed.** The store executed a request that a gateway had answered with 504, after its repetition and the erasure.

**Cause.** Uploads were unconditional.

**Fix.** Objects with bodies are created with `If-None-Match`. If one exists, the read-back decides.

**Test.** `archive/late_upload_restores_redacted_body`.

**Cost.** The store must support that header. A late request can still create an object of a failed volume that has been removed.
