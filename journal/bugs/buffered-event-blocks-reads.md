# A buffered event of an earlier generation made every read fail

**Found by** a model that read the SDKs' handling of generations. The test is `generations/buffered_event_blocks_reads`.

**How it showed.** A subscriber read the realm after a recovery, and then took an event that it had received before. All its later reads failed with `invalid_cursor`. After a first recovery that lasts until the client sees a new commit. If the event is of an earlier generation with a higher offset, it lasts until the client restarts, also if no commit was lost.

**Cause.** Each streamed cursor raises the client's `min_commit`, whatever its generation. All three SDKs discard a replaced `min_commit` only when the generation changes, and it had already changed.

**Fix.** The read of the head after `invalid_cursor` discards a `min_commit` that its generation has replaced. Other heads do not, since a lagging node's could discard a valid token.
