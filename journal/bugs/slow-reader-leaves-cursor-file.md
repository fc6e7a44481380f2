# `tail --all` wrote no cursors while its reader was behind

**Found by** a tester, on 6391ee76.

**Symptom.** With a backlog and a slow reader, 20 s passed without a write of the cursor file.

**Cause.** It saved only at a heartbeat, which waits behind the backlog.

**Fix.** It also saves by the local clock.

**Test.** `clients/slow_reader_leaves_cursor_file_unwritten`.
