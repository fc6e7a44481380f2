# A read of damage that all nodes share removed a voter

**Found by** a model acting as tester: `damage/shared_damage_read_removes_voter`. A regression of 43fc795.

**How it showed.** A bit of a body flipped on a station of one node, which then grew to three. The node that read the body retired and was not admitted again.

**Cause.** A node retired without knowing that a sibling's copy is intact, and is admitted only after a leader's clean scrub.

**Fix.** Such damage fails only the read. The node asks the other voters to scrub, and retires when one reports no damage. A sibling that reports damage is asked again after an hour.
Admitting the node anyway and preserving its ledger was rejected: every further read would preserve another copy.

**Cost.** A damaged node is replaced later by one scrub. Two new messages between siblings; an earlier build drops them, so only an upgraded sibling counts.

**Test.** The case, and `read_damage_retires_a_node_only_once_a_sibling_is_intact`.

A node that recovers for another reason while every ledger is damaged had [a bug of its own](shared-damage-blocks-rejoin.md).
