# A power loss soon after a misbehaviour proof forgot it

**Found by** a model that read the code.

**Cause.** The sync after a proof waited for the 5 s that separate the syncs for new realms. It then takes up to 30 s under load, since it covers the whole mirror.

**Fix.** A proof's sync starts at once, or when the running one ends. The test is `proof_does_not_wait_for_the_interval_between_syncs`.

**Cost.** A station that gets many of its realms quarantined causes up to one sync for each.

**Second fix.** The node reported the verdict before that sync ended. It now stops the realm at once, and reports the verdict after the sync.
In between the realm is readable, shows as catching up with the cause, and refuses events with the retryable `replica_behind`. A sync under the mirror's writer lock would have let any station stall all realms.
If the sync fails, the verdict is reported all the same. The tests are `reported_quarantine_survives_a_power_loss` and `realm_refuses_events_with_a_retryable_error_while_its_proof_is_synced`.
