# A read of damage that all nodes share removes a voter (open)

**Found by** a model acting as tester: `core/shared_damage_read_removes_voter`. A regression of 43fc795.

**How it showed.** A bit of a body flipped on a station of one node, which then grew to three. The node that read the body retired and was not admitted again. The station commits on two voters.

**Cause.** A node retires without knowing that a sibling's copy is intact, and is admitted only after a leader's clean scrub.

**Not fixed.** No fix was tried. An admission after two handovers, as for a learner's snapshot, would let the node delete a copy that may hold bodies which the others lack. A safe fix compares the damage, or keeps the old files.

**Test.** The case, which fails.
