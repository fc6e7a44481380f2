# A saturated station

**Problem.** On a quiet 32-core AMD EPYC virtual machine with IFMA, one round of `benches/compare station` gave 3.87 times
etcd's writes (target 5), 0.86 of its p99 (target 0.5) and 1.72 times JetStream (target 2).

One binary's CPU time per event moves between 22 and 28 µs from run to run, with nothing else running in the guest.
Differences under 10% therefore count only as shares of a profile.

## What limited it

Temporary timers around each stage showed three different limits, where the profile had only been flat.

| Mode | Observation | Limit |
|---|---|---|
| One event per request | The leader used 2.4 of 4 cores. A cycle's first event waited 0.16 ms at the median and 11 ms at p99 | Cycles ended in groups. The first new one took all waiting events, and the next ones almost none |
| Batches | Apply ran for 93% of the time on the leader and 98% on followers. A barrier took 13 ms | The serial apply stage, which the barrier also waited for |
| 10,000 events/s | The server took 1.1 ms of a p50 of 2.7 ms | The load generator |

## Changes that were kept

Rates are in thousands of events/s, with one event per request unless stated.

| Change | Evidence by itself |
|---|---|
| A local cycle starts when it holds a share of the running bytes | A third: 197, 191. A sixth: 225, 224. A twelfth (chosen): 239, 246. The limit on cycles rose with it |
| The admission barrier skips proposals of realm entries | 240 against 216; a second pair was disturbed by other load |
| Each proposal is answered when it is applied, not at the end of the apply call | 240 and 204 against 205 and 184 |
| The proposer groups entries by realm and lists their evidence | The apply thread's work outside the ledger fell from 15% to 8% of its time |
| Followers decode the next proposals and free commits on workers; a call takes up to 4 MiB | With batches, that share fell from 36% to 24% on a follower, together with the previous row |
| Threads of their own instead of tokio's blocking pool, most recently used first | Not measured alone |
| Receipt trees hashed in lanes | 2.1% to 1.4% of the leader, batches |
| Large frames stay in their own allocation in the send queue | Sending a Raft message: 2.4% to 1.0%, batches |
| Audiences looked up under one lock | 1.2% to under 0.7%, batches |
| An event is boxed once, on arrival | `memmove`: 13.9% to 10.1%, batches; 1.5 points of that belong to the send queue |

The main job at 1.3 times its rate gave 15,300 deliveries per CPU-second before the first seven rows, and 14,200, 15,300
and 14,700 after them, the last two under `perf`. Commit p99 was 383 ms before, and 524, 121 and 324 ms after. That shows
neither a gain nor a loss. `bench revocation` committed its revocation in 20 ms before and 16 ms after all changes, one run each.

Wrong guess: that larger cycles would win, because they have fewer commits and cheaper signatures per event. With a fixed
number of requests in flight, the shorter stages of 330 events beat 670, at the same CPU time per event.

## Changes that were dropped

| Change | Result |
|---|---|
| One runtime thread instead of four | 211 against 192 at first, but 205 and 195 against 221 and 266 with the new cycle sizes. It saves a third of the CPU time at 10,000 events/s |
| Two runtime threads | 249 and 197 against 221 and 266 |
| Workers at nice 4 | Batches: 313 and 292 against 334 and 314. At nice 10, apply still waited for a core 20% of the time |
| TLS records of 4 KiB, so that rustls does not regrow its receive buffer | Writing rose from 5.5% to 7.2% of the leader; receiving stayed at 3.9% of a follower. Not tried in the main job |
| Writing pipelined HTTP output after at most 24 messages | 245, 268, 221 against 249, 235, 221, with the leader equally busy |
| Larger jemalloc thread caches | Batches: 330, 301, 282, 329 against 300, 291, 283, 326. Single: 223, 229, 227 against 245, 268, 221 |
| Huge pages in jemalloc | Single: 200 and 223 against 181 (under `perf`) and 197. Batches: 301 and 310 against 300 and 291. It costs 30 to 60 MiB a node; see [main-job-speed.md](main-job-speed.md) for the allocator's settings |

## The p99 was mostly the load generator's

etcd's generator sleeps on a thread until each write is due. realmlog's sent on a 1 ms tick behind tokio's timer, and
counted that wait. It now paces as etcd's does; `--dispatch-interval-ms 1` restores the tick. Alternating runs, in ms:

| | p50 | p99 |
|---|---|---|
| Before the changes above, 1 ms tick | 2.90, 3.07 | 5.3, 6.2 |
| After them, 1 ms tick | 2.88, 3.41 | 6.0, 8.2 |
| After them, each event on schedule | 1.29, 1.77 | 2.2, 4.6 |

**The better p99 ratio comes from the measurement, not from the product.** With the tick it is 1.0 to 1.4 times etcd's
5.7 ms, and may be slightly worse than before, because the last requests of a burst now wait for a running cycle.

## Result

`benches/compare station`, three rounds each: first with only the changes above, and then with the same day's changes to
the main job and to replay. Rates are in thousands per second.

| Measurement | realmlog | Peer | Median ratio | Target |
|---|---|---|---|---|
| One event per request | 204, 190, 202 | etcd 44, 42, 43 | 4.68 | 5, missed |
| | 197, 226, 231 | 43, 47, 45 | 4.76 | |
| p99 at 10,000/s, ms | 3.4, 12.9, 2.1 | etcd 6.4, 11.6, 6.4 | 0.54 | 0.5, met once |
| | 2.2, 2.5, 5.3 | 5.2, 8.7, 5.9 | 0.43 | |
| Batches | 275, 284, 306 | JetStream 166, 151, 192 | 1.66 | 2, missed |
| | 309, 296, 291 | 190, 178, 194 | 1.63 | |
| One hot realm | 355, 378, 359 | The same | 2.14 | |
| | 386, 401, 424 | | 2.19 | |

A single earlier round of the first build gave 4.96, 0.31, 1.53 and 1.87. The batch rate rose by only about 6% from 277,
and its ratio did not rise, because JetStream ran at 161 in the round before the changes.

With batches the leader now uses 3.5 of its 4 cores: sockets, HTTP and Raft 29%, apply 23%, admission and encoding 14%,
verification 14%, receipts 7%, disk writes 6% and signing about 4%. The apply thread runs 74% of the time and waits for a core
another 19%. Twice JetStream needs about a fifth less work in both. Not built: encoding stored records on the workers,
prefetching the next group of realms while one is stored, and serializing receipts without building them first.
