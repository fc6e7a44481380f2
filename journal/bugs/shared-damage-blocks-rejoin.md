# Damage that all nodes share blocked a rejoin

**Found by** a model, by reading.

**How it showed.** Three nodes had the same flipped bit in one body. A follower that lost its Raft log did not become ready.

**Cause.** A node discards its ledger only after a leader's clean scrub, since its copy could be the only intact one. No leader passed.

**Fix.** A damaged leader that has tried to hand over, and leads again, tells the node. The node scrubs its own ledger. If that is damaged too, it promises to move its files to `preserved/`, and the leader admits it.
The files are kept because the two copies may be damaged in different places.

Three situations [still blocked the rejoin](damaged-bodies-block-rejoin.md).

**Cost.** The node holds two ledgers until an operator removes one. Two new messages between siblings; an earlier build drops them and waits as before.

**Tests.** `damage/shared_damage_blocks_rejoin`, and `recovering_node_preserves_its_state_and_joins_if_every_state_is_damaged`.
