# A `before` cursor beyond the head was retried

**Found by** a model acting as tester.

**Symptom.** `events --before 50.0` at the station gave `replica_behind` until the retry timeout.

**Cause.** Only `after` was compared with the station's head.

**Fix.** `before` is compared too, and gives `invalid_cursor`.

**Cost.** None.

**Test.** `reads/before_cursor_beyond_head_is_retried`.
