# A station could not recover a realm with the memory in which it had governed it

**Found by** a model that tested the [state budget](../state-budget.md), with nodes that read a small `MemTotal`.

**Symptom.** A realm took records until its station refused more. After a restore, `station recover` exited with 1, said that the partner had not reported, and advised `--skip-unreachable`, which would have given up commits that the partner held. The limit is checked before each page, so the first three attempts, whose last records were in one page, passed.

**Cause.** A recovery pulls a realm through the mirror, whose states stop growing at 10/16 of the room. The station's own grow to 11/16.

**Fix.** A recovery's commits have their own `StateUse`, with the highest limit, 12/16 of the memory.

**Cost.** Partners' large realms pause earlier during such a recovery. The import into the governed ledger builds a second copy of the state, beside which the mirror's stays until it has been idle and saved.

**Test.** `recovery/recovery_needs_more_memory_than_station`.
