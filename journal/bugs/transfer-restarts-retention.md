# A transfer restarts the age of messages

**Found by** a model that read the code.

**How it shows.** After a transfer, both stations serve a message for up to twice `message_retention`.

**Cause.** A ledger keeps ages as marks in its log of message bodies, and expires only a prefix of that log. A transfer appends the bodies to the other ledger of each station, behind younger ones.

**Tried.** A node saved the age marks of the copy that it dropped, and erased each body in the remaining copy when it was due. In the governed ledger the leader proposed these erasures,
because an idle station makes no checkpoint that could record them for the scrub. Both cases passed, but the change [lost messages](inherited-ages-lose-messages.md) and was reverted.
Expiring by commit time alone would remove at once what a late member may hold for a whole period.

A fix must also let each node erase by its own setting, and keep a body until the former station has fetched it or has kept its own.

**Tests.** `transfer/transfer_restarts_retention` and `transfer/transfer_restarts_retention_of_replicas` are expected to fail.

**Fixed later** by [one expiry time per message](../message-expiry.md).

**Since then.** `transfer/transfer_restarts_retention` and `transfer/transfer_restarts_retention_of_replicas` pass, and are no longer expected to fail.
