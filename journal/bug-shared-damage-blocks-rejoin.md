# Open: damage that all nodes share blocks a rejoin

**Found by** a model, by reading.

**How it shows.** Three nodes have the same flipped bit in one body. A follower that loses its Raft log does not become ready. Without the flipped bit it rejoins in seconds.

**Cause.** A node discards its ledger only after a leader's clean scrub, since its copy could be the only intact one. No leader passes.

**Not fixed.** No fix was attempted. `bug-shared-damage-removes-voter.md` removed the trigger by a read.

**Test.** `core/shared_damage_blocks_rejoin`, expected to fail.
