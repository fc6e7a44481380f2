# A withholding relay was sometimes not bypassed

**Found by** a model acting as developer: the Byzantine scenario `withholding_relay_is_bypassed` failed in 1 of 6 runs on a loaded machine. It had failed once before, without logs.

**How it showed.** The commit arrived by a pull, but the node went on using the relay.

**Cause.** Inferred from the code, because the failure did not repeat. A node that is catching up does not blame its relay for a delay. A claim that the mirror had already met counted as catching up until the next observation.

**Fix.** An announcement carries the mirror's next commit number, and only a claim at or above it excuses the relay.

**Test.** `only_an_unmet_claim_excuses_a_relay`, which fails without the fix.
