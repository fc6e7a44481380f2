# A successor took its predecessor's cursors, versions and reads for its own

**Found by** two model testers. After an acceptance the name resolves to a log that starts at commit 0 again. An old cursor skipped events, an old claim completed another
worker's, and a worker that had read a record overwrote its copy, because read marks are kept by circle id.

**Fix.** The station gives the genesis of a continuation a `Succession`, as it already did for a genesis that may be repeated after a recovery. Old tokens then fail with `invalid_cursor`
in every client. A circle's view names its originals, and a write of an unread record checks their read marks.
A retry under an idempotency key committed again, so a client first asks its node whether a predecessor holds the key.

**Rejected.** A check of idempotency keys at admission: it was built, and never matched, because a key's hash includes its realm.
An offset that the API derives from the genesis: nodes of 6391ee76 would show other tokens than their siblings, and each response would need the genesis.
Read marks by circle secret: the marks of released versions would be lost at the upgrade.

**Tests.** `old_cursor_skips_successor_events`, `old_claim_completes_copied_task`, `idempotent_retry_commits_in_successor`, `sdks_follow_successor` and `acceptance_allows_stale_write` in `tests/cases/successors`.

**Cost.** An organization with a node of e6fd68b1 receives no successor until it is upgraded. In a successor, a write under an idempotency key takes one more request per predecessor.
