# `tail` printed ten times slower than in release 0.2.0

**Found by** a model acting as tester.

**Symptom.** 60,000 events took 4.2 to 5.5 s instead of 0.4 to 0.5 s on a loaded machine.

**Cause.** Since f0deecb each line waited for a round trip to the writer thread.

**Fix.** The command writes to files directly, and to pipes and sockets without blocking. The thread gets only the bytes that did not fit.

**Cost.** A terminal, and a pipe that `/proc/self/fd/1` cannot reopen, keep the round trip.

**Test.** A timing comparison with release 0.2.0, which is not in the suite because it depends on load. `reads/blocked_tail_ignores_sigterm` covers a full pipe.
