# A renewal came 10 s late after a long outage

**Found by** a tester, on 6391ee76.

**Symptom.** After an outage longer than its lifetime, an agent got its new grant so late that `forward` exited.

**Cause.** The new grant had expired during the retries. The issuer took that for the end of its own grant, and waited for a renewal of it.

**Fix.** An issuer waits only if its own grant has expired or has been replaced.

**Test.** `clients/late_renewal_after_outage`.
