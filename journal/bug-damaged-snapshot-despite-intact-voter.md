# A node gets a damaged snapshot although voters are intact (open)

**Found by** a model acting as tester. 3790743 has it too.

**Symptom.** With two of five nodes damaged, a third can get a damaged snapshot although two voters are intact.

**Cause.** By reading, the two damaged nodes hand over only to each other.

**Status.** No fix was tried.

**Test.** `known/damaged_snapshot_despite_intact_voter`, expected to fail.
