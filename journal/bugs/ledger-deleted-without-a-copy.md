# A node deleted its whole ledger, also the only copy

**Found by** a model acting as tester, on real processes (`damage/failed_fsync_discards_ledger`, `damage/startup_deletes_ledger`). The case of damage that replicas share was known from reading.

**How it showed.** After one failed `fdatasync` in the ledger's maintenance, the node asked for a forced recovery. `station recover` exited 0 and left no realm. With one file of `governed/` missing at a start, the directory was emptied within a second.

**Causes.**

1. A ledger had one kind of failure, "corrupt". A failed fsync, a failed read and a lack of descriptors all took it.
2. Opening a corrupt governed ledger cleared its directory.
3. The marker `doubt-corrupt-state` made every later process count the state as empty.
4. A recovering node deleted its state once a quorum had admitted it. That proves that the quorum has the log, not that any ledger is intact.
5. A forced recovery started from an empty state without saying so.

**Fix.**

1. `LedgerFailure` says whether bytes failed a check. Any other failure ends the process with an error and changes no file, in the mirror too.
2. A corrupt governed ledger stays as it is, and an empty placeholder stands in for it.
3. The marker retires only the Raft id. A state that opens is used again, so putting a file back and restarting is a repair. That also frees a node that an earlier release marked after an I/O error.
4. The leader scrubs its checkpoint before it admits a node that has data, and hands over if it finds damage. The seed of a recovery scrubs its own if another node has a usable state. What is unusable goes to `data/preserved/` when the lineage changes. Damage that a read finds retires a node only while the other voters are a quorum; otherwise just that read fails.
5. A forced recovery is refused while a node has files and no node has a usable state.

**Cost.** A node with data rejoins later by one scrub of the leader's ledger. If no leader's ledger is intact it waits until an operator empties it. An unreadable sector now stops the node at each read instead of starting a recovery. A leader of an earlier release admits without a scrub.

**Tests.** `failures.rs` of `realmlog-ledger`, `preservation.rs` of `realmlog-consensus`, and the two cases.

**Not fixed.** No tool merges two ledgers that are damaged in different places; both are kept. Damage in every copy cannot be repaired, because the bytes exist nowhere in the station.
