# Forged requests made the person that they named wait for the link

**Found by** a model that read the [uplink limit](../uplink-admission.md), and shown by another.

**Symptom.** A client without a key sent 3 MB of posts in Bob's name four times a second. His own posts took 43 ms on average and up to 240 ms, against 4 ms when the posts named somebody else.

**Cause.** A request is charged to the person that it names before any signature is checked, and all requests of a heavy person waited.

**Fix.** A person's cost is also kept by source address or organization. A heavy person's request waits only if its source is above an equal share of the threshold, so the sources that do not wait together stay below it.

**Rejected.** A threshold for each source, which agents on many machines would multiply.

**Cost.** Forgeries from N addresses still leave the person only 1/(N + 1) of the threshold, and none from 64 on. Clients behind one proxy share a source. In `overload/forgeries_from_many_addresses_delay_signer` all 10 of the person's posts wait. The forgeries must be concurrent: sent one after another on loopback, they delayed none.

**Tests.** `overload/named_signer_becomes_heavy` and `a_heavy_person_waits_only_at_the_addresses_above_an_equal_share`.
