# A follower with a hung disk delayed an idle realm's first write by 10 s

**Found by** a model that read the [state budget](../state-budget.md), and shown by another with strace.

**Cause.** The leader waited for every sibling that answered that it was still loading the realm's state.

**Fix.** Once half of the siblings have the state, the others get as long again, and at least 1 s.

**Cost.** A follower that loads more slowly than that finishes while it applies the log, which delays its reads of all realms.

**Test.** `overload/hung_follower_delays_idle_realm`.
