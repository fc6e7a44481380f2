# The first use of an idle, large realm stopped the whole node

**Found by** a model, under load.

**Symptom.** One post in a partner's idle realm of 3 million records delayed the member's own commits by 3 to 6 s, with elections. At the realm's station, a request for its head did the same.

**Cause.** Any use decoded the whole state on the calling thread, under the realm's lock. That thread was often the event loop, and the loop also takes each realm's lock to read its summary.

**Fix.** A state is decoded without the lock. The station, the mirror's intake and the API await a load on another thread, and defer only that realm. Everything that needs no record reads a
[partial state](../state-budget.md). A debug build asserts that the event loop decodes no large state. A state that cannot be read is no longer `unknown_realm`, or an unused idempotency key.

**Cost.** The first write of a large realm after 20 idle seconds waits for one round trip to the siblings, on a new channel.

**Tests.** `overload/idle_partner_state_deposes_leader`, `replication/state_load_freezes_leader`, `overload/state_load_delays_other_realms`, and `states` in the ledger's tests.
