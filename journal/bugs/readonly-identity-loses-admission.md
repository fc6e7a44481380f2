# A read-only `identity/` lost an admission that had succeeded

**Found by** a model acting as a user, with `identity/` mounted like a Kubernetes Secret.

**Cause.** Routes changed the directory in memory, and a background task saved it and only logged a failure. The same held for `node set-address`, `node remove` and `node join`, and for a power loss just after any of them.

**Fix.** Those routes save the directory before they answer, a submitted `Resume` is synced, and `doctor` fails if the directory cannot be written. A server still starts there, so that an upgrade stops no node.

**Test.** `operations/readonly_identity_loses_admission`.
