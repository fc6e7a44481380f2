# A transfer restarts the age of messages (open)

**Found by** a model that read the code. `known/transfer_restarts_retention` shows it, and is expected to fail.

**Cause.** A ledger keeps ages as marks in its log of message bodies, and expires only a prefix of that log. A transfer appends the bodies to the other ledger of each station, behind younger ones.

**No fix has been built.** Expiring imported messages by their commit time would remove at once what a late member may hold for a whole period, just before the former station deletes its copy.
A fix must carry each body's age between a node's two ledgers, and keep a durable schedule of single erasures.
