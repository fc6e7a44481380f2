# An oversized event made a node loop

**Found by** the CI, before any release had the cause.

**How it showed.** A node hung on a request with an event above the size of one part.

**Cause.** Since 991f286b such an event fitted in no part, so `count_fitting_events` returned 0 and the node submitted empty parts for ever.

**Fix.** An event counts for at most one part's size (6c2abf25). It is refused without being sent.

**Test.** `transfer/padded_transfer_refuses_other_writes`.
