# A node got a damaged snapshot although voters were intact

**Found by** a model acting as tester. 3790743 has it too.

**Symptom.** With two of five nodes damaged, a third got a damaged snapshot.

**Cause.** A handover chose the most current voter, so the two damaged nodes handed over only to each other. After two returns, each took its copy for the best one.

**Fix.** A damaged leader tries every other voter twice, in turn. So does one that must admit a recovering node.
A voter that was intact and had no checkpoint yet also counted as damaged, and retired. It now keeps its id.

**Tests.** `damage/damaged_snapshot_despite_intact_voter`, and `intact_voter_without_a_checkpoint_does_not_retire_for_damaged_leaders`.

**Cost.** More handovers if all of five nodes are damaged. While all running voters are damaged and another one is down, a new node gets no snapshot.
