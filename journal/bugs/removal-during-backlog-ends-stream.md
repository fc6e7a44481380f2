# A removal from a circle ended the stream of all realms with `not_found`

**Found by** a model acting as tester: 25 streams of a reader who was added to new circles and removed within milliseconds.

**Symptom.** `tail --all` exited with 4. `forward` and the SDKs treat that error as final too.

**Cause.** A backlog starts at the circle's creation. That lookup judged the reader's access again, at a newer head than the stream's own check, and hid the event.

**Fix.** The lookup uses the stream's check. If the creation cannot be found, the backlog starts at the realm's first event. It costs nothing.

**Test.** `reads/removal_during_backlog_ends_stream`. It needs a race, and failed in 4 of 4 runs without the fix.
