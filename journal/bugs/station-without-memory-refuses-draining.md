# A station at its memory limit could neither drain a queue nor transfer the realm

**Found by** a model that read the [state budget](../state-budget.md), and shown by another with a node that reads a small `MemTotal`.

**Symptom.** Once the station refused new records, a claim, its extension and completion, the release of a hold and `realm transfer` all got `storage_unavailable`.

**Cause.** `StateUse::from_event` counted everything but messages and erasures as growth.

**Fix.** Events that add no item need only access: a put that expects a version and takes no hold, checks, extensions, releases, role changes, upgrades and transfers. A claim or a new hold adds a little to an existing record, and has a limit that is 1/32 of the room higher than that of other growth.

**Rejected.** No limit for claims. Claiming every record could grow a state beyond the size at which it can be loaded, and then not even a deletion would commit.

**Cost.** States can take 1/32 of the room more. A completion that puts a new record, or has an idempotency key, is still refused.

**Test.** `overload/station_without_memory_refuses_draining`.
