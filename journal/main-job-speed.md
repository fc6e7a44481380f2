# The speed of the main job

**Problem.** The target of 27,000 deliveries per CPU-second allows 130 µs per event. The baseline spent 550 to 780 µs
and failed at 50,000 events/s. **The target is still missed, by a factor of about two.**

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

## After the redesigns

The [sibling copies](sibling-copies.md), the AVX2 verifier, the [station's pipeline](station-pipeline.md) and the
[paced write-back](write-back.md) doubled the figure. These smaller trials followed. Figures are deliveries per CPU-second at
50,000 events/s on the machine without IFMA, in alternating runs, unless stated.

| Change | Gain by itself | Kept |
|---|---|---|
| A leader reads its sockets every 2.5 ms between two cycles | 10,771, 10,924, 11,147 against 9,090 (cold memory), 10,570, 10,741: 3.5% | Yes |
| The same every 1 ms, also during cycles | 2 to 6% in a 4 s workload, and 5 ms more at p99 | No |
| Huge pages for the allocator (`thp:always,narenas:4`) | None in the whole workload (9,344, 9,569, 9,329 against 9,655, 9,499, 9,411); 2 to 5% in the 4 s one | No: an idle node takes 84 MiB instead of 66 |
| A larger thread cache; shorter time slices (`experiments/time-slice.patch`) | None | No |
| Fat LTO with one code generation unit | 2.5 to 4% | No: the build takes 552 s instead of 154 |
| Publishing every 70 ms instead of 66 | None (9,700, 9,357, 9,259) | No |
| Cycles of 31 ms instead of 20 | 2 to 3%, and 15 ms more at p99 | No |
| Followers apply unread copies at nice 19 (`experiments/deferred-copies.patch`) | At 58,000 events/s the burst's p99 was 1,999, 1,180, 819 ms against 1,614, 1,589, 684 | No |
| Cycles of at least 8 ms under load (`experiments/load-interval.patch`) | `agent-swarm.toml` without faults, on a shared machine: a third fewer cycles, but 8,584, 8,608, 8,430 against 8,481, 7,743, 8,371, and 20 ms more at p99. Its 245 revocations/s each take a Raft round | No |
| Fewer copies in the transport; a direct-mapped stream dictionary | Not measured alone | Yes |

## The first run on a new virtual machine

It was always the worst: 20.6 cores instead of 17.5, and a failed burst. The page cache grows by 500 MB/s, and the first touch of a
page that the host has not backed costs 9 µs instead of 0.15 µs (2 GiB took 4 to 5 s, and 0.08 s when repeated at once). Page allocation was 12.7% of
such a profile and 4.4% of a warm one. The host takes free pages back within minutes.

Dropping written pages, or `O_DIRECT`, would recycle them. Neither was built: the one disk cannot carry all 60 nodes' bytes, and lookups in the apply
path would then read the device. For followers' bodies alone the estimate is 4%. Touching memory in the benchmark would only hide the cost.

## What limits the rate

With IFMA and warm memory, 80,000 events/s take 17 cores and give 17,500, and the burst passes. The run then fails in its last
3 s, when the host throttles the disk after about 14 GB. At 90,000 the kernel's flusher starts at 10 GB of dirty pages. An event writes 12.7 KB in all.
Without IFMA, the burst's CPU is the limit, between 50,000 and 58,000.

From 53,000 to 69,000 events/s the cost rose by 140 µs per event, so about half of the CPU time is fixed: some 37,000 socket writes and
2,400 fsyncs a second, which the latency limits set.

Not built: mirrors on two nodes of three (about 10%, but a second failure would fetch every realm again), profile-guided optimization (a
profile of several megabytes that each edit outdates), and rustls's unbuffered interface (its receive buffer regrows after each read: 1.4%).
