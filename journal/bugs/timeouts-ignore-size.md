# Fixed timeouts ignored the size of a transfer

**Found by** two models acting as testers, with bandwidth limits between real processes.

**How it showed.** One post of 1 MB on a 10 Mbit/s link between siblings stopped all commits of a station. A member never got a commit that needed over 3 s on its link,
or a circle's bodies below 4 Mbit/s. One stall of 3.5 s left 93 of 100 realms behind. In each case the link stayed saturated.
Cases: `overload/large_request_stops_station`, `replication/large_entry_stalls_replication`, `overload/large_commit_never_arrives`, `overload/stall_collapses_catch_up`,
`overload/wide_realm_never_catches_up`, `overload/circle_bodies_never_arrive`, and `overload/large_forwarded_write_unconfirmed`, which was written with the fix.

**Cause.** Each request had a fixed deadline. The late answer was dropped, and the retry queued the same bytes behind the abandoned copy.
Evidence, revocation segments, snapshot chunks, forwarded writes, directory exchanges and lists of heads had the same mistake.

**Fix.** The transport has a delivery probe: an empty request on a channel without a handler, which every version answers at once and in order.
An overdue request sends one, and times out only when the probe shows that nothing is in transit. Raft appends and snapshot chunks are repeated only after a probe.
Because a slow source is no longer cancelled, pulls, bodies, evidence, revocation segments and reads of dropped history ask further sources beside it.

A cancel message was not added: old peers would not know it, and a transfer that is awaited needs none. A deadline that doubles with each retry was rejected too,
because it sends a large response several times and lets a trickling peer earn any delay.

**Cost.** No format changes, and no new handler. A lost append is repeated after 2.6 s instead of 1.3 s, and a lost snapshot chunk after 6 s instead of 3 s.
A peer that stays connected but reads nothing holds a request 7 s longer. If the receiver's own link is the bottleneck and a response takes over 8 s (1.5 s for a small evidence request), it is also fetched from a second source.

**Tests.** `transfers` in the transport's tests, `slow_links` in the federation's, and `entry_that_is_in_transit_for_several_timeouts_is_sent_once` and `chunks_are_sent_once_over_a_slow_link` in consensus.

**What remains.** A call ends after 20 minutes, or if its session carries under 4 KiB/s. A read of dropped history still has 30 s in all.
