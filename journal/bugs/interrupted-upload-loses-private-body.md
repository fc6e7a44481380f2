# A recovery lost a private body of an interrupted upload

**Found by** a model acting as tester: `recovery_archive/interrupted_upload_loses_private_body`.

**How it showed.** `recover` exited with 0 and listed a body as missing, although the archive held it.

**Cause.** The upload's commits lacked evidence and became a claim. A member returned them without the bodies of other circles, and the upload was not read again.

**Fix.** The record that ends the adoption names such uploads. The import of a realm reads them again, and the archive's cleanup keeps an earlier key's upload while it has a missing body.

**Cost.** One more read of the upload for each such realm, which stays closed while the store is unreachable.

**Tests.** The case.
