# The read cache served an expired message

**Found by** a model, by reading, and then shown on real processes.

**How it showed.** A released message read `available` for up to 30 s after it had left the archive.

**Cause.** An expiry invalidated neither the ledger's fetched blocks nor the archive's read-ahead.

**Fix.** Each replica empties that cache when it applies the expiry, and reads a block again that it had fetched ahead.

**Test.** `retention/cache_serves_expired_message`.

**Cost.** Cached blocks are fetched again after each expiry.

**Two further paths.** A fetch that was in progress at that moment, and a volume that expires before an earlier one, which the catalog does not record, were still served for 30 s.
A ledger now also hides each fetched message whose commit is past retention by the majority's clock, as the archive counts age.
`cached_message_is_gone_once_its_commit_is_past_retention` in `realmlog-ledger` shows it.
