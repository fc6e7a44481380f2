# One absent body in dropped history blocked every recovery

**Found by** a tester (a model), on real processes. Release 3790743 has the bug.

**How it showed.** The station lacked one body, which had expired or had been lost before, and a member had dropped that block. `station recover` waited for that running member for ever.

**Cause.** The recovery asks each member for every absent body. The member tried to fetch the block from the station, which serves none before that member's report.

**Fix.** A mirror answers the realm's own station from its local files only. The station asks every node of every member itself, so a fetch could add nothing.
A member that runs 0.2.0 still answers with an empty list. The station then requests that commit, and goes on to the next body if the member answers `Dropped`.

**Tests.** `recovery_bodies/gone_body_blocks_recovery`, `recovery_bodies/transferred_expiry_blocks_recovery`, `upgrade/released_member_blocks_recovery`.

**Cost.** Two requests for each such body, to each node that runs 0.2.0.
