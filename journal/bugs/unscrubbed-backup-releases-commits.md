# A backup with `--skip-scrub` let members drop commits

**Found by** a model acting as tester, by reading.

**How it showed.** Full members dropped the commits before such a backup. The option is for damaged ledgers, so theirs could be the only intact copies.

**Cause.** The command confirmed every backup that it had stored.

**Fix.** A backup without the scrub covers no commit, and the command says so.

**Cost.** Full members pause until a backup that passes the scrub. The first version did not confirm it at all, which [lost commits](only-unscrubbed-backup-loses-later-commits.md).

**Test.** `recovery_archive/unscrubbed_backup_releases_commits`.
