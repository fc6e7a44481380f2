# One wrong clock hid dropped messages, and withheld messages from other members

**Found by** a model acting as tester. It found the second effect by reading.

**How it showed.** A node whose clock was two days ahead answered `gone` for dropped messages of a minute ago, with a retention of one day.
It also withheld a station's unexpired messages from other members, and did so for good if that station changed its retention meanwhile. No copy was erased.

**Cause.** Both cutoffs used the node's own clock, and `store_retentions` stored the second.

**Fix.** Both use the clocks of a majority. Without a majority no dropped message expires, and a station's longer retention is stored only once there is one.
Until then the node withholds by its own clock, which leaves no trace.

**Tests.** `retention/wrong_clock_hides_dropped_messages`, and `own_clock_of_a_member_neither_withholds_messages_nor_stores_a_cutoff` in `realmlog-federation`.

**Cost.** None. A wrong cutoff that is already stored stays.
