# A client's wrong clock let two claims succeed

**Found by** a model acting as tester: `records/clock_skew_defeats_hold`.

**How it showed.** A worker whose clock was ahead claimed a record that its own credential held. One that was behind got a hold that had already ended.

**Cause.** All SDKs set and judged holds by the local clock.

**Fix.** They correct it by `GET /v1/time`, the time of a read barrier, which one node's wrong clock does not change. A difference of up to 1 s beyond the request's duration is ignored.

**Cost.** One more read per 10 s for a client that claims. Against a node of an earlier release, the local clock still counts.

**Test.** `sdk/behaviour/test_clock_skew.py`, and the case.
