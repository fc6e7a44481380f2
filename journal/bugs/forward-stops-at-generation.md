# `forward` failed at the first event of a generation

**Found by** a model acting as tester.

**Symptom.** In a successor, the command exited with `invalid_cursor` and delivered nothing further of any realm. A recovered realm has the same tokens.

**Cause.** It reads a batch again after the position before the first event. A generation adds an offset to its tokens, so that position is no valid token at its first event.

**Fix.** After `invalid_cursor` it reads the first event by its id, and the rest by a page.

**Test.** `successors/forward_stops_in_successor`.
