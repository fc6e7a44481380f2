# A backup with `--skip-scrub` let members drop commits

**Found by** a model acting as tester, by reading.

**How it showed.** Full members dropped the commits before such a backup. The option is for damaged ledgers, so theirs could be the only intact copies.

**Cause.** The command confirmed every backup that it had stored.

**Fix.** It confirms none that it has not scrubbed, and says so.

**Cost.** Full members pause until a backup that passes the scrub. If it is the station's only backup, they act as if it had none.

**Test.** `recovery_archive/unscrubbed_backup_releases_commits`.
