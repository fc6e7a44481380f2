# A non-member made a mirror fetch dropped history

**Found by** a model acting as tester: `peers/outsider_fetches_dropped_history`.

**How it showed.** 5 MiB of requests for bodies made a node fetch 16 GiB, and its own clients' reads failed.

**Cause.** The node read each entry before it checked the caller.

**Fix.** The caller must be a current member or the station before anything is read.

**Test.** The case.

**Cost.** None.
