# An unrelated organization's outage blocked `tail --all`

**Found by** a model acting as tester.

**Symptom.** Once each node had lost its floors, `tail --all` and `get_current_cursors` failed with `replica_behind` while any organization was down.

**Cause.** Since 692bc05 the SDKs required a list without `is_incomplete`, which needs a report of every organization.

**Fix.** The list also has `has_all_known_realms`. The SDKs accept that after they have tried each node for a complete list.

**Cost.** A realm gets no cursor if the node has no commit of it, its station is silent and the client has not used it. If it arrives later, the stream starts it at its first event. The person's acceptances would name such a realm, but their keys are hashes and cannot be enumerated.

**Test.** `reads/unrelated_outage_blocks_tail` and `user::lagging_views`.
