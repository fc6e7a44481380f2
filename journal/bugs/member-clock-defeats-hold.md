# A member organization's wrong clock let two claims succeed

**Found by** a model acting as tester: `records/member_clock_defeats_hold`. A regression of b359c6d.

**How it showed.** A member's only node was 2 minutes behind. A client with a right clock got a hold that had already ended.

**Cause.** Clients corrected their clock by their own organization's, but the realm's station judges holds.

**Fix.** They read `GET /v1/time?realm=ID`, for which the node asks the realm's station on channel 40.

**Cost.** One call to the station per 10 s and realm for a client that claims. If the station runs an earlier release, the own organization's time counts.

**Test.** The case.
