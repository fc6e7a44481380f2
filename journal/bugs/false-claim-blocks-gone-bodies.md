# An unsigned head of any organization failed reads and stopped a transfer

**Found by** a model acting as tester: `peers/false_claim_blocks_gone_bodies`.

**How it showed.** A non-member kept announcing a head that did not exist. Reads of a realm with an expired body failed with `replica_behind`.

**Cause.** Any claim made the realm lag, and a lagging realm accepted no denial of a body.

**Fix.** Only a claim of the station or a sibling delays a denial, also in dropped history. The denial is still checked against the log up to the station's head. A non-member's claim no longer marks subscriptions as stale.

**Test.** The case.

**Cost.** None.
