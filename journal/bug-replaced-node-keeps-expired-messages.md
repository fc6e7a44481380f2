# A joined node expired no messages

**Found by** a model acting as tester.

**Symptom.** A replacement node served bodies that its siblings had erased.

**Cause.** `node join` copied only `[archive]` from the inviting node.

**Fix.** It also copies `storage.message_retention`. operations.md names the settings that the operator must copy.

**Cost.** With retention, the new `node.toml` has a `[storage]` table, so a script cannot append a second one. An inviting node of version 0.2.0 sends no retention.

**Test.** `operator/replaced_node_keeps_expired_messages`.
