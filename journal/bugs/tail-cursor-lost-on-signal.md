# `tail --cursor-file` repeated events after a signal

**Found by** a model acting as tester: `reads/tail_cursor_lost_on_signal`.

**How it showed.** After SIGINT or SIGTERM, the next run printed up to 3 s of events again.

**Cause and fix.** The file was written only at a heartbeat and at a normal end. A guard now also writes it when a signal or an error ends the command, with the cursors of the events that were printed.

**Test.** The case.

**What remains.** After SIGKILL, up to 3 s of events repeat.
