# Offboarding took quadratic time in the person's claimed tasks

**Found by** a model that tested the limits: 3,000 held tasks took 56 s. The test is `offboarding/held_tasks_prolong_offboarding`.

**Cause.** The holder's grants come from the claim's event, and each task searched the person's claims again from the newest. Holds were released one at a time.

**Fix.** The record names its holder, so only the first hold of each agent needs an event. One search per circle serves all of them, and 64 releases run at once. 500 holds take 0.2 s, and 5,000 take 1.3 s. An agent's 5,000 take 1.0 s, and its 50,000 take 15.3 s.

**Still slow.** The command lists every record of the person's circles, which is linear in the realm's size. Avoiding that needs a route that lists holds.
