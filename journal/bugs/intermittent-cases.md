# Cases whose outcome varied between runs

**Found by** CI, in which about one of 973 cases failed per run, and by a model that repeated that set on a loaded machine.
Some runs preloaded a library that delays each fsync by a random time, and one in 64 by eight times as much.

| Case | How it showed | Cause | Fix and its test |
|---|---|---|---|
| `recovery_evidence/missing_only_manifest_passes_doctor` | In CI, `doctor` asked for `archive take-over` and never named the manifest | **Product.** `doctor` reported only the first of five kinds of archive failure. From the first failed round on, the awaited take-over hid the damage. The case passed only if it read `doctor` before that round | `doctor` reports all of them. The case now waits for the failed round, and always fails without the fix |
| `retention/replaced_first_node_ends_retention` | At 25 ms per fsync, retention was off after the replacement of node 0 | **Product.** `node join` copied the period from the inviting node's ledger, which follows the replicated record only after a poll and a read barrier. The replacement got no default, and node 0 without one turns retention off | It copies the record's period. `retention/join_copies_outdated_retention` delays that poll |

**Cost.** `doctor`'s archive line can be longer.
