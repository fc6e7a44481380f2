# A backup from before a transfer let members drop the realm

**Found by** a model acting as tester of [the announced backup time](full-member-drops-unarchived-commits.md).

**How it showed.** A realm moved to a station whose last backup was later than the realm's old commits. The former station dropped them from 60% of its budget, and a restore of that backup lost the whole realm.

**Cause.** A member compared only each commit's time with the announced one. The backup does not have the realm at all.

**Fix.** A mirror drops nothing of a realm whose last transfer is later than the announced time. That also holds for an archive.

**A race in that fix** failed the case in CI, and in 2 of 16 runs on an idle machine. If the mirror reached 80% before the former station had released its governed copy, its policy was `ReleaseBefore`, which did not wait for the backup. The mirror dropped the commits, and the governed copy followed. That policy now waits too.

**Cost.** Each release reads one commit header per transferred realm. A full former station gets its space back only after the new station's next backup or round.

**What remained.** A node that replayed the realm dropped commits before it reached the transfer. [One rule](uncovered-commits-are-dropped.md) has replaced this fix.

**Test.** `recovery_archive/earlier_backup_releases_transferred_realm`.
