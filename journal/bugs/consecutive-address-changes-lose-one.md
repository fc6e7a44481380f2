# `node set-address` undid the previous one

**Found by** a model acting as tester.

**Symptom.** Of two commands on different nodes within 100 ms, the first was reverted everywhere.

**Cause.** Each node signed its own copy of the whole list, the later version won, and gossip began only 100 ms after a change.

**Fix.** `set-address`, `join` and `remove` exchange entries with each connected sibling before and after they publish. Nodes that cannot reach each other still keep only the latest list, so operations.md says to give one node all new addresses.

**Cost.** A connected sibling that does not answer delays such a command by up to 4 s.

**Test.** `operations/consecutive_address_changes_lose_one`.
