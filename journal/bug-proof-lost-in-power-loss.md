# A power loss soon after a misbehaviour proof forgot it (partly open)

**Found by** a model that read the code.

**Cause.** The sync after a proof waited for the 5 s that separate the syncs for new realms. It then takes up to 30 s under load, since it covers the whole mirror.

**Fix.** A proof's sync starts at once, or when the running one ends. The test is `proof_does_not_wait_for_the_interval_between_syncs`.

**Cost.** A station that gets many of its realms quarantined causes up to one sync for each.

**Open.** The node reports the quarantine before that sync ends: `reported_quarantine_survives_a_power_loss`, which is expected to fail. Two fixes were assessed, and neither was built.
A sync under the mirror's writer lock would let any station stall all realms. A later report would show a stopped realm as healthy, and the proof would be lost all the same.
