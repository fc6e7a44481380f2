# One damaged commit failed a member's whole report

**Cause.** A node's report had one result, so a realm that failed made the member silent in every realm. A damaged head gave no claim at all, and a damaged commit before the head failed its whole page, so the intact commits never reached the mirror and no count could keep them.

**Fix.** A report returns its failures by realm. The station searches back from an unsent head for the last commit that the node can send, and bisects a failing page. `--reopen ID@COUNT` stores the count and the unsent head in a realm mark. The report then completes, and a repeated command can be told from a wrong one after the opening has ended.

**Rejected.** A replicated claim without a hash would let the station sign and open the other realms without an override. But a peer answers `Unavailable` both for damage and for overload, so the station would sign without the revocations that the commit proves after any transient error. An unsigned head would also become replicated state. So the organization stays unreported, and the failures are in the leader's memory: a new leader counts the member as silent until it has asked again.

**Lost bodies.** A member denies a damaged body like one that it never had, so the station cannot name the holder. `recover` lists what the governed ledger lacks instead. It still exits with 0, because the bodies of circles without another organization are lost in any recovery, and nothing can be retried.

**Tests.** `recovery/damaged_*` and `recovery/reopening_checks_realm_and_count`.
