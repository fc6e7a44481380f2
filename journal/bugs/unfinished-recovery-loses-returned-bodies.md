# During an unfinished recovery, a returning realm opened before it was archived

**Found by** a model acting as tester: `recovery_bodies/unfinished_recovery_loses_returned_bodies`, which is also the test. Release 3790743 opens the realm too.

**How it showed.** After `recover --skip-unreachable`, while an unrelated organization was down, a realm returned and took a commit although the archive was unavailable. The former station deleted its copy, and a restore lost a body that had once been archived.

**Cause.** The wait for the archive applied only to a station without a recovery. A skipped organization can keep a recovery unfinished indefinitely.

**Fix.** The wait applies to every import from the mirror that ends in a realm's return: a transfer's, a recovery's, and that of awaited commits. The case covers only the first.

**Cost.** Such a realm stays closed while the archive fails, also during and after a recovery.
