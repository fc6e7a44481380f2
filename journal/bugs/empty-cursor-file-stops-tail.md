# `tail --all` refused an empty cursor file

**Found by** a model acting as tester.

**Symptom.** `--cursor-file $(mktemp)` failed with a JSON error.

**Cause.** Any existing file was parsed.

**Fix.** An empty file counts as absent. The command replaces the file atomically, so it never leaves an empty one itself.

**Cost.** None.

**Test.** `reads/empty_cursor_file_stops_tail`.
