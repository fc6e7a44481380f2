# The read cache served an expired message

**Found by** a model, by reading, and then shown on real processes.

**How it showed.** A released message read `available` for up to 30 s after it had left the archive.

**Cause.** An expiry invalidated neither the ledger's fetched blocks nor the archive's read-ahead.

**Fix.** Each replica empties that cache when it applies the expiry, and reads a block again that it had fetched ahead.

**Test.** `archive/cache_serves_expired_message`.

**Cost.** Cached blocks are fetched again after each expiry.

**Not covered.** A fetch that is in progress at that moment, and a volume that expires before an earlier one, which the catalog does not record, can still be served for 30 s.
