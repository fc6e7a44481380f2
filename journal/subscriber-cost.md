# What subscribers cost

## Problem

A subscriber on a follower of every organization may cost 20% more CPU, with a p99 within 25 ms of delivery. It cost 34 to 45%.
All figures are server CPU in µs per delivery for `experiments/subscribers.toml` with `--subscriptions 10`, on 8 AMD EPYC cores. Runs without subscribers
took 270 to 335 on the same machine within an hour, so a difference under 5% means nothing.

A follower with subscribers made a release after every applied batch, two or three times per tick. Each is a read barrier, a flush of the mirror, an fsync of the floors and a socket write.

## Changes

| Build | With subscribers | Without | Subscriber p99 above delivery, ms |
|---|---|---|---|
| `2a5e3e5` | 439, 446 | 327, 335 | 5, 15 |
| Releases on the node's runtime, and no state delta for the access check | 403 | 305 to 318 | 3 |
| Also at most one release per 20 ms | 394, 388, 402 | 305 to 318 | 13, 12, 14 |
| Per 30 ms | 359 | 305 to 318 | 24 |
| Per 40 ms | 376 | 305 to 318 | 32 |
| **Per 28 ms** | 369, 371, 364 | 280, 307, 270 | 22, 23, 22 |

The extra cost fell from about 110 to about 80 µs, which is 29%. **The target is missed.** The single run at 30 ms suggested 15%, and was luck.

The release loop had been spawned from a request, so it ran on the threads for reads and each release woke another thread twice. The pause is charged by the number of realms that got commits
and not by releases, or a client that posts and waits in a loop would have been slowed to the interval.

**Not adopted:** keeping a follower with frequent barriers in the Raft quorum, so that the other follower can take batches (`e74b829`). One profile showed both followers syncing each round.
It made no difference: 369, 371, 364 with it, and 384, 358, 364 without.

## What remains

Extra samples in a profile at 20 ms, against 12,220 without subscribers:

| Work | Samples |
|---|---|
| Reading and rendering events, mostly cache misses | 660 |
| Applying Raft entries each round instead of every 250 ms | 590 |
| The mirror's flush and the floors' fsync | 700 |
| Socket calls, wake-ups and barriers | about 900 |

Only the last two fall with a longer interval, and the latency limit ends that at 30 ms. The rest needs a follower that renders from the commit that it has just applied, or subscribers at the leader, which applies at once anyway.

## One release per batch of the mirror

A paced gateway applies other stations' commits on every second tick, and the own station commits on every tick. So a subscriber with realms of both kinds got 36 releases a second, and the foreign commits,
which are the late ones, often waited for the end of a pause. On a busy node the own station's commits now wait for the mirror's next batch. The pause also no longer wakes the thread when nothing is due.

Each row is a pair of federations of 16 organizations with `--subscriptions 10`, with and without that wait, on tmpfs at a load average of 210 to 360. None passed its limits, and [equal builds](huge-pages.md) differed by up to 3%.

| Deliveries per CPU-second | Subscriber p50, ms | Subscriber p99 above delivery, ms | Commit p50, ms |
|---|---|---|---|
| 1.027 | 179 to 173 | 31 to 28 | 100 |
| 1.014 | 190 to 182 | 35 to 37 | 105 |
| 1.006 | 344 to 328 | 78 to 45 | 170: the ticks were longer than the wait |

**A follower with subscribers still costs twice one without**: 68 to 93 ms of CPU per second against 31 to 46, in a run with huge pages and a commit p99 of 124 ms. In percent of all server CPU:

| Work | |
|---|---|
| Reading events from the log, with 900 `pread` calls a second | 2.0 |
| Authors and display names | 1.1 |
| JSON | 0.7 |
| The mirror's flush and the floors, without the device | 1.5 |
| Socket writes of all followers, with Raft's | 2.0 |

| Option | Why it was not built |
|---|---|
| Defer a reading follower's Raft entries | The profiles show about the same cost per event in batches of 25 and of 250 ms |
| Keep the reading follower in the quorum | With 20 barriers a second it saves an estimated 0.5%, and costs more when both followers have readers |
| Keep the flushed records in memory for the streams | An estimated 0.4% |

## The cost of the read features to the main job

Without subscribers, 7 of the 12,220 samples are in the delivery of display names and in the listener for subscriptions, and none in the indexes. With them it is 62 of 14,963.
With a temporary switch that skipped that code, alternating runs took 300, 297 and 287, against 280, 307 and 270 with the code.
