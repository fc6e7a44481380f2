# A cancelled keyed write made a later one fail in Python

**Found by** a tester, on 6391ee76.

**Symptom.** The next keyed write raised an old `unreachable` on a healthy node.

**Cause.** The shared request for the idempotency secret was discarded only by a caller that still awaited it.

**Fix.** A caller replaces a request that has failed.

**Test.** `clients/cancelled_call_fails_later_call`.
