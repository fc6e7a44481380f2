# A finished task was claimed and overwritten

**Found by** models acting as testers: `records/claim_after_abandoned_claim`, and by reading, the same after the worker's own `put`.

**How it showed.** A worker read "todo", another finished the task, and the first still claimed it and replaced the result.

**Cause.** Only a read's entry had the value's fingerprint. A claim or write replaced it, and a claim outranked every later read.

**Fix.** An entry always has the fingerprint of the value last read or written, beside its version.

**Cost.** A claim now also fails once after another worker has changed a value that this one wrote or claimed.

**Test.** `workers::claim_requires_the_value_that_the_worker_last_saw`, and the case.
