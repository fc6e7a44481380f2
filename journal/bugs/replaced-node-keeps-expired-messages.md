# A joined node expired no messages

**Found by** a model acting as tester.

**Symptom.** A replacement node served bodies that its siblings had erased.

**Cause.** `node join` copied only `[archive]` from the inviting node, and nothing compared the nodes' settings.

**Fix.** It writes the inviting node's retention as `default_message_retention`. A `[storage]` table would break scripts that append their own. `doctor` compares the retention of siblings, which also finds nodes that joined earlier.

**Cost.** One setting, which version 0.2.0 refuses, and the sibling channel 55. An inviting node of version 0.2.0 sends no retention.

**Test.** `retention/replaced_node_keeps_expired_messages`, `retention/doctor_ignores_unequal_retention` and `message_retention_overrides_its_default`.
