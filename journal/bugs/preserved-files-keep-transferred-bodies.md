# `preserved/` kept the bodies of a former realm

**Found by** a model acting as tester.

**How it showed.** A former station without a member kept a body that the next station had redacted.

**Cause.** Preserved files followed only the redactions that the node had applied.

**Fix.** The pass also erases the realms that the station has released and of which the organization is no member, unless a recovery is running.

**Test.** `damage/preserved_files_keep_transferred_bodies`.

**Cost.** One pass per change of that set.
