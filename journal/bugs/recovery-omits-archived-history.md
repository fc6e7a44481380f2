# A recovery left archived history out without saying so

**Found by** models acting as testers: `archive/restore_test_hides_archived_history`, `recovery_archive/recovery_ignores_unmounted_archive` and `recovery_archive/skip_archive_discards_intact_realm`.

| How it showed | Cause | Fix |
|---|---|---|
| After a trial restore, the real recovery omitted all that production had archived since, and a revoked agent committed | The adoption followed only the chain of the highest key epoch | It then replays every other signed volume. One that contradicts the log fails the recovery, with the object's name |
| An unmounted archive looked like an empty one, if the backup was older than the archive | Only a listed volume could show that the location was right | A location without any volume fails the recovery. A station writes one in its first round |
| One flipped bit with `--skip-archive` cost all realms of a volume their later commits | The commits object was judged by one hash | With the volume's key, each block has its own tag. Only damaged blocks and bodies are given up |

Failing on every second chain would have been simpler. But a chain that only continues the logs is the normal result of a trial, or of a recovery without the archive,
and the operator would have had to move objects by hand.

**Cost.** A station that gets its first archive during a restore needs `--skip-archive`. A second history is replayed without being listed, so it must fit in the budget.

**Tests.** `archive::recovery::recovery_refuses_an_empty_archive_and_a_later_one_imports_the_skipped_history` and `skipping_a_damaged_volume_keeps_its_intact_blocks_and_bodies`. Both fail on the release.

**What has no fix.** A backup from before the archive, restored without an `[archive]` table, has no witness of the archive. The command says that it reads none, and a second restore with the table
now brings the history back. Commits after a damaged block cannot be replayed, since each one hashes the state before it. Their objects are kept, and no command exports them.
