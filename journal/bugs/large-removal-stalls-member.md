# A dishonest station's removal of a million memberships stalled its members

**Found by** a model, with the mock peer.

**Symptom.** A member's own realms took no commit for seconds.

**Cause.** The run had one entry, so the event loop applied it. Another thread would not have sufficed: it holds the realm's lock, which the loop takes to read summaries.

**Fix.** The member estimates a run's removals first, whatever the signer's role. Above 8,192 memberships, another thread applies the run in parts, and a longer commit on a copy of the state, which then replaces the realm's.
Siblings pull such a run instead of copying its writes.

**Cost.** The copy needs the state's memory again. Without room for it, the realm waits.

**Tests.** `peers/large_removal_stalls_member`, where the slowest post now takes 20 ms, and `a_run_with_a_long_removal_is_applied_whole`.
