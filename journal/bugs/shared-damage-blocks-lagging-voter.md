# With shared damage, a lagging voter never caught up

**Found by** a model that reviewed the fix of [the blocked rejoin](shared-damage-blocks-rejoin.md). Version 0.2.0 has it too.

**How it showed.** Every ledger had the same damaged body. A restarted follower needed a snapshot, and its siblings went through 1,200 terms in 60 s.

**Cause.** A damaged snapshot must not replace a voter's state, so each leader handed over, without a limit.

**Fix.** After two handovers the leader asks the voter to preserve its state, and waits up to 20 s before the next handover. A voter that is damaged too retires if the others are a majority, and then rejoins as a learner.

**Cost and what stays open.** As for the blocked rejoin. A voter that the majority needs does not retire either.

**Test.** `damage/shared_damage_blocks_lagging_voter`.
