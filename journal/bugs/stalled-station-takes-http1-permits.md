# Behind nginx, a stalled station delayed all requests

**Found by** a model acting as tester: `overload/stalled_station_nginx`.

**How it showed.** Reads and writes of a healthy station's realm took 2.8 s.

**Cause and fix.** All HTTP/1.1 requests of the Rust SDK shared 64 permits. The submissions of each station, and the other requests, now each have 8 more of their own.

**Test.** The case.

**Cost.** A client can have 160 HTTP/1.1 requests open instead of 64. That limit keeps it within a default nginx worker, so twelve stations that stall at once still delay the others.
