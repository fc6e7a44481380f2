# `create_realm` and `explain` did not wait for a renewal

**Found by** a model acting as tester: `persons/create_realm_skips_renewal`.

**How it showed.** They reported `grant_expired` while other calls waited and succeeded.

**Cause and fix.** Both bypassed the code that waits. They now wait and repeat, in all three SDKs. A genesis with an unknown outcome is not signed again.

**Test.** The case, and the behaviour case "the creation of a realm waits for a renewal".

**Cost.** `explain` takes up to 10 s once if the grant expired in use and is not renewed.
