# An idle mirror never dropped its last span

**Found by** a model acting as developer: four tests in `dropping.rs` timed out once a node of one voter took 3 s longer to become ready.

**Cause.** Only the spans of a checkpoint can be dropped, and a mirror made a checkpoint only if it had new records. A span that was sealed exactly at the end of the last checkpoint was therefore never listed. The tests had passed by injecting the shortage before the first periodic checkpoint.

**Fix.** An unsaved seal also starts the periodic checkpoint. It costs nothing otherwise.

**Test.** `every_read_crosses_the_boundary_or_fails_with_a_retryable_error` and the other users of `drop_history`, unchanged.
