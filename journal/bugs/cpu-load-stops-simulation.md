# The leader survey's CPU load never ended in a simulation

**Found by** the system tests, before any release had the bug.

**Symptom.** Simulations with a slow leader never exited.

**Cause.** The load spins until a deadline, and a simulated clock advances only while every thread waits.

**Fix.** The loop sleeps if the clock has not advanced.

**Test.** `simulation::impaired_leaders_hand_over_and_keep_every_promise`.
