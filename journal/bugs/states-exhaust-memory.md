# Offboardings, background tasks and idempotency keys exhausted the memory

**Found by** a model, under load.

**Symptom.** An offboarding raised a node from 52 to 1,175 MiB, and aborted it under a cap. Display names and the search for stalled realms loaded every state. One realm's 3.1 million idempotency keys took 1.4 GiB.

**Cause.** Members and holds were only in the whole state, and a loaded state stayed for five minutes whatever its size. A key had 144 bytes of Merkle map, and its 64-byte name in two indexes.

**Fix.** Those tasks read the partial state, and the search for holds scans the saved one. States have a [budget](../state-budget.md). A large Merkle map takes 81 bytes per key, and a key's indexes 104 instead of 192.

**Cost.** A realm that does not fit under the node's memory limit stops there, with an error that names it.

**Tests.** `offboarding/offboarding_loads_every_state`, `operations/background_tasks_load_idle_states`, `overload/idempotency_keys_exhaust_memory`, and `states` in the ledger's tests.
