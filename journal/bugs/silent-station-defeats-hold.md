# A station's short pause let two claims succeed

**Found by** a model acting as tester: `records/silent_station_defeats_hold`.

**How it showed.** A worker whose clock was 2 minutes behind got a hold that had already ended.

**Cause.** After 1 s without the station's time, `GET /v1/time` answered `not_found`, and the client trusted its own clock.

**Fix.** The route waits for 3 s and then fails with the retryable `station_unavailable`. For a station of an earlier release it gives the own organization's time.

**Cost.** A write with a hold is not sent until the station has reported its time.

**Test.** The case.
