# A subscription or an export fetched the same blocks for ever

**Found by** a model that reviewed the code. `tail --from-start` printed nothing past 40 MB of another circle's released bodies.

**Cause.** A read that must not wait fails at its first missing block and starts again. It needed all blocks of its page in the cache of 32 MiB at once.

**Fix.** Such a page ends with its first fetched block, if it can end there.

**Tests.** `reads/subscription_refetches_forever`, `page_that_must_not_wait_needs_only_one_fetched_block`.

**Cost.** Exports of released history take more and shorter pages.
