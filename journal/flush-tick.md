# When to write to other organizations

## Problem

A gateway has up to 299 connections, and most carry a few events per second. A lone socket write and the read that it wakes cost more CPU than verifying the event. Batching per connection would need a timer each, and an idle system must add no delay.

## Design

One tick per node, paid from a token bucket: a socket write costs 1 ms of budget, an idle node saves up 50 ms, and the debt is capped at `max_flush_interval_ms`. Hooks run just before the writes, so producers sign once per tick.

A fixed interval was rejected without building it: a node with one busy peer would wait 15 ms to save nothing, while the bucket spaces its ticks by 2 ms.

## Measurement

`cargo run --release -p realmlog-transport --example measure_links`: 600-byte frames to 19 random peers over TLS on loopback. All 20 transports and the generator share one thread, so CPU covers both ends but omits the wake-up of a separate receiving process. Ranges are over three runs on a shared 32-core virtual machine at load average 230, built without LTO.

| Frames/s | Interval, ms | CPU per frame, µs | Frames per write | Median delay, ms |
|---|---|---|---|---|
| 200 | any | 106 to 217 | 1.0 | 0.06 to 0.14 |
| 5,000 | 0 | 24.8 to 26.7 | 1.3 | 0.14 |
| 5,000 | 5 | 20.5 to 21.1 | 2.0 | 2.6 |
| 5,000 | 15 | 13.5 to 15.7 | 4.3 | 8.0 |
| 5,000 | 30 | 11.9 to 13.1 | 5.2 | 9.6 |
| 20,000 | 0 | 7.8 to 8.8 | 3.0 to 3.7 | 0.4 |
| 20,000 | 5 | 6.6 to 7.1 | 6.9 | 2.8 |
| 20,000 | 15 | 3.9 to 4.3 | 17.0 | 8.2 |
| 20,000 | 30 | 3.8 to 3.9 | 20.6 | 10.1 |

At 200 frames/s the CPU figure is mostly the thread waking for each frame. Interval 0 still batches a little, because the generator's timer has 1 ms steps. With 19 peers the bucket never asks for more than 20 ms, which is why 30 gains little.

## Choice

15 ms: it about halves the transport's CPU, and the two hops of a commit then use at most 30 ms of a 150 ms budget.

The same comparison on the whole consortium workload is still missing. One attempt ran at load average 330 and gave a p99 of 17 s, which measured the machine and not the setting.
