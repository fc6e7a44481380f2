# A command with a full output pipe ignored signals

**Found by** a model acting as tester.

**Symptom.** `tail` neither exited nor saved `--cursor-file` at SIGTERM.

**Cause.** It wrote on the only runtime thread, which also polls the signal handlers.

**Fix.** Commands write standard output on another thread. After a signal they abandon a write that has blocked for 1 s.

**Cost.** Two threads per command, and a thread handoff per line that can block (`tail-output-is-slow.md`). An abandoned line can be incomplete. If standard error is blocked too, the cursors are saved but the exit waits.

**Test.** `reads/blocked_tail_ignores_sigterm`.
