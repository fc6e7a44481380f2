# A member could take every fetch slot for dropped history

**Found by** a model that read the code, after `peers/outsider_fetches_dropped_history`.

**How it showed.** While a member kept 48 requests for dropped bodies in flight, 5 of 27 client reads of another realm failed.

**Cause.** All readers share 16 slots.

**Fix.** One organization's requests for bodies use at most 4.

**Test.** `peers/member_exhausts_remote_reads`.

**Cost.** Further requests of that organization wait.
