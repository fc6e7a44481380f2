# The speed of the main job

**Problem.** The target of 27,000 deliveries per CPU-second allows 130 µs per event. The baseline spent 550 to 780 µs
and failed at 50,000 events/s. **The target is still missed by a factor of five.**

The expectation was that signatures and wake-ups would dominate. The profile was flat instead: no symbol above 7%,
and signature verification 5%. See [cache-misses.md](cache-misses.md).

One binary gave 369 and 562 µs per event twenty minutes apart on the shared machine, and the quiet machine turned out
to lack IFMA. Single runs are therefore weak evidence, and the table gives profile shares where it can.

| Change | Gain by itself | Kept |
|---|---|---|
| A current-thread runtime instead of two work-stealing workers | 782 to 622 µs at 25,000 events/s, one run each | Yes, with a separate intake thread |
| Paced publishing, chunked intake, siblings that apply once a second | Mirror work per event fell from about 310 to 140 µs, but at twice the rate. Measured together | Yes |
| Pipelined HTTP/1.1 instead of HTTP/2 | 5.6% to 3.6% of CPU | Yes |
| No hole punching for short bodies, and no fsync to erase a body that no checkpoint covers | Maintenance thread 5.4% to 1.3% | Yes |
| jemalloc instead of mimalloc | Speed equal within noise (6,784 to 7,722 against 5,539 to 7,551 deliveries per CPU-second); largest node 283 to 312 MiB against 448 to 459. That trial forced huge pages; the default does not, and the two were not compared | Yes |
| Nice values for the intake and background threads; a Bloom filter per index run | Not measured alone | Yes |
| Cycles spaced by 0.5 instead of 0.6 round trips; HTTP writes held 1 ms instead of 4 | Commit p99 146 to 138 ms at 10,000 events/s, together with the next row | Yes |
| Short history pages served off the runtime thread | Delivery p99 334 to 180 ms at 10,000 events/s | Yes |

The last one was a surprise: the workload failed at *every* rate, and worst at the lowest. The timeline showed a second
spike when the crashed node returned. It asked for hundreds of short pages, and short pages were served inline.

## Not built

The options for siblings are in [sibling-copies.md](sibling-copies.md).

No single remaining stage exceeds 21%. The next limit on the passing rate is the busiest leader's one runtime thread,
and above that rate its backlog drains only when the load ends.
