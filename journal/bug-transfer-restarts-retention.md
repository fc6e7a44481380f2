# A transfer restarted the age of messages

**Found by** a model that read the code.

**How it showed.** After a transfer, both stations served a message for up to twice `message_retention`.

**Cause.** A ledger keeps ages as marks in its log of message bodies, and expires only a prefix of that log. A transfer appends the bodies to the other ledger of each station, behind younger ones.

**Fix.** While a ledger erases a dropped copy, it looks up each message's age mark. The node saves those times in its mirror, as ranges of positions per circle. When one is due, and the commit is past
retention too, the node erases that body in the remaining copy. Commit time alone would remove at once what a late member may hold for a whole period.
In the governed ledger the leader proposes `ExpireMessages`, because an idle station makes no checkpoint that could record the erasure for the scrub.

**Tests.** `known/transfer_restarts_retention`, and `inherited_ages.rs` in `realmlog-ledger`. The control of `known/recovery_expires_messages_early` checks that a late member keeps its period.

**Cost.** With retention, one scan of the realm after a transfer and another as its messages expire, at 1,000 per second. A new command, from machine version 5. The leader's setting and ages apply to its siblings.
The scrub does not report a wholly zeroed message that precedes one which has expired this way.

**Not covered**, by reading. These still expire late: messages beyond a realm's oldest 16,384 ranges; those of a node that restarts within 2 s of erasing the dropped copy;
those that a former station fetches again only after its release; and a new station's while its leader is a node that has lost its mirror or never held them.
