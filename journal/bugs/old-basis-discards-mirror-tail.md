# A start discarded the mirror's tail from a commit with a dropped basis

**Found by** a model acting as tester, in the logs of random runs with `min_local_history` below 10 minutes.

**How it showed.** After SIGKILL, an unrelated realm that the node had served gave `replica_behind` while its station was down.

**Cause.** The replay of the tail ran rules V6 and V7 again before any source existed, and ended at the first basis that needed one.

**Fix.** The replay looks up no dropped basis. The commit passed both rules before it was stored, and its hash chain and state digest are still checked.

**Tests.** `reads/old_basis_discards_mirror_tail`, and `tail_with_a_dropped_basis_is_replayed_without_the_source` in `realmlog-ledger`.

**Cost.** None.
