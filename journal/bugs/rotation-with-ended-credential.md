# A rotation with a revoked credential left the old key valid

**Found by** a model acting as tester, in a review of 4b7e689.

**Symptom.** `person rotate-key --root-key --previous-bundle` exited with 0 under a revoked credential, and the old key still wrote. Under an expired one it issued the grant and then failed.

**Cause.** The root key needs no live credential, but the listing of the old keys does. Its `grant_revoked` counted as an empty list.

**Fix.** The command lists the keys first, and changes nothing if that fails.

**Test.** `persons/revoked_context_keeps_old_key`.
