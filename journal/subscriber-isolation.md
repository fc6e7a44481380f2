# Paused subscribers

## Problem

With 1,000 paused streams, the p99 of 10 active ones was 23, 111 and 557 ms, against 60, 20 and 14 ms in separate runs without them. The benchmark
had no control in the same run, decoded the paused clients' data on the active clients' runtime, and stopped measuring before the paused streams resumed.

It now has three phases (control, paused, resuming), and paused clients have their own runtime. That showed a much larger effect: **while 1,000 streams
caught up, the others waited 4 to 6 s.** Each of them rendered a 64 KiB chunk and then yielded, so every step of a commit queued behind 1,000 chunks.

The first guess, large socket buffers, was wrong for this benchmark: the Rust SDK uses HTTP/2, whose window stops a stream at 256 KiB. It does apply to
HTTP/1.1 clients, for which Linux queues up to 4 MiB each. `TCP_NOTSENT_LOWAT` cut one paused client's send queue from 4,103,168 to 36,864 bytes; its effect on latency was not measured.

## Changes, each by itself

`bench subscriptions --subscriptions 10 --paused 1000 --realms 1 --agents 100 --rate 50 --body-bytes 8000 --duration 5`, on a shared 32-core VM with a
load average of 35 to 200. One build with temporary switches ran all variants in turn, three times. Cells are p99 in ms.

| Variant | Control | Paused | Paused, second half | Resuming | Node MiB, paused |
|---|---|---|---|---|---|
| No change | 15, 16, 9 | 26, 35, 136 | 12, 14, 17 | 5,800, 6,488, 4,325 | 43, 43, 45 |
| **All changes** | 52, 15, 9 | 32, 60, 18 | 14, 14, 15 | **22, 23, 16** | 21, 22, 21 |
| Without turns for streams that are behind | 14, 14, 14 | 25, 26, 24 | 14, 16, 42 | 6,160, 5,702, 4,522 | 22, 22, 21 |
| With a copy of each message per stream | 13, 16, 10 | 371, 119, 47 | 16, 14, 8 | 23, 39, 19 | 45, 41, 43 |
| With paused streams counted in the tick's pause | 13, 17, 13 | 44, 24, 18 | 16, 14, 11 | 28, 44, 16 | 25, 22, 21 |

- **Turns.** A stream that has been behind for 100 ms needs one of two permits per chunk. The first version asked for a permit only if the stream knew
  of a backlog. A resumed stream holds an old release and knows of none, so each rendered one chunk at once: p99 179 ms.
- **The tick's pause** was 5 µs per subscriber, paused or not. At 20 ms between events, 5 ms shows no effect; 10,000 paused streams would add 50 ms.

With the defaults and `--duration 4` (10,000 active streams, 50,000 messages/s), p99 in ms over the three phases of three runs:

| Heartbeats | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| All streams at once, every 3 s | 92, 189, 223 | 163, 215, 184 | 156, 177, 199 |
| **Per realm, in the same write as an event** | 63, 55, 34 | 105, 171, 167 | 39, 91, 108 |

CPU stayed at 15 to 21 µs per message.

## Not adopted

| Option | Result |
|---|---|
| A 64 KiB window in the Rust SDK | p99 15.8 ms against 16.3 (one pair), and a quarter of the throughput on a long link |
| No pause after a tick | p99 44, 55, 55 ms against 32, 37, 16 (one pair, three phases) |
| Caching each stream's grant and membership checks | About 5% of the node's profile, against 37% for the kernel, 15% for HTTP/2 and 14% for tokio. Not worth a second path for access checks |

## What remains

Until its window or socket buffer is full, a paused subscriber cannot be told from one that reads, and costs the same. In this run that is the first
0.6 s, in which each event has 1,010 receivers instead of 10. It accounts for the difference between the two paused columns.
