# `accept-transfer --skip-bodies` gave up bodies that running nodes held

**Found by** a tester (a model): `recovery_bodies/skip_misses_body_of_one_node`. The model that fixed it found two more forms, `recovery_bodies/skip_misses_body_of_lagging_member` and `recovery_bodies/skip_misses_body_of_former_node`. All three failed before the fix.

**Causes.** The new station asked only each member's gateway, and no node of the former station. A node that had not applied the transfer denied the bodies of foreign circles, which looked like a lack of them.

**Fix.** The new station asks every node, on a new channel. A node that is behind pulls the transfer from the caller, and does not deny a body that it holds. It answers from its own files, so dropped history cannot block the skip.

A tester (a model) then showed that a node of the former station which had missed the transfer still denied its bodies (`recovery_bodies/skip_misses_body_of_lagging_former_node`). The skip now waits for that node while it runs.

**Cost.** Peer channel 44. While a body is absent, the skip waits for every node of every member, also a stopped one. `--stopped-holder` of the first case therefore posts again once the holder is back.
Each import waits once for each lost node of the former station.

**What remains.** A 0.2.0 node is asked in the old way. A node whose mirror stopped for good before the new station joined still denies its bodies, because it cannot tell that caller from an outsider.
