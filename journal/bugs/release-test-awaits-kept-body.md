# `reads/subscription_refetches_forever` waited for a release that was not due

**Found by** a model, when its set-up timed out once under load.

**How it showed.** In 4 of 22 runs of the set-up, a large body stayed in a pack while the node used under half of its budget.

**Cause.** The test was wrong: it assumed that the oldest bodies go first. While a writer waits for room, a node sweeps every span, and a pack keeps the bodies that are not archived yet. Releases end at half of the budget, which can come before that pack's next sweep.

**Fix.** The set-up posts more filler until the bodies are released. Its timeout and the checks after it are unchanged. Two runs that had stalled for 15 s ended within 9 s that way.
