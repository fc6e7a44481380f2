# The cost of a Raft round

## Problem

A station runs up to 100 rounds a second whatever its load, so with 20 stations the fixed cost of a round is a large share of all CPU time.
The estimate before measuring was a few hundred microseconds for three nodes. The first measurement was 1,570 us.

All figures come from a 32-core virtual machine with ext4 that other builds shared (load average 20 to 140). A bare 2 ms timer wake-up cost about 100 us there,
so only the ratios mean anything. Each cell lists three runs.

## Making a write durable

`experiments/fsync_methods.py`, 20 KiB writes:

| Method | CPU, us | p50, us |
|---|---|---|
| Append | 203, 259, 286 | 555, 556, 769 |
| `fallocate` | 166, 189, 292 | 454, 573, 630 |
| Zero-filled in 1 MiB writes | 109, 223, 85 | 257, 358, 212 |
| Zero-filled in 32 KiB writes (chosen) | 174, 134, 73 | 435, 286, 215 |
| The same with `O_DIRECT` and `O_DSYNC` | 177, 106, 55 | 293, 272, 214 |

Zero-filling about halves both, because the fsync commits no file system metadata. It writes every byte twice, but also reserves space on a full disk and makes torn writes recognizable.
Recycling old segments would avoid the second write, but would keep redacted bodies on disk.

Wrong guess: that large fill writes create large folios that slow later small writes. No difference shows above the noise.
`O_DIRECT` may save a fifth more. That is within the noise here, and it needs aligned buffers and a fallback, so it was not used at first. See [station-pipeline.md](station-pipeline.md).

## Fewer wake-ups

`perf` showed a flat profile: 33% in the kernel on the log's writer threads, 20% in the kernel on the runtime threads, and no user function above 1.1%.
Copies and checksums do not matter at this rate. With 64 proposals in flight, one costs 24 to 43 us. Only fewer messages and fsyncs help.

`cargo bench -p realmlog-consensus --bench round_cost`, one 20,000-byte proposal at a time, CPU of all three nodes. The variants ran side by side.

| Variant | CPU, us | p50, us | p99, ms |
|---|---|---|---|
| Every request sent at once; commit notifications unanswered | 1573, 2289, 2778 | 1260, 2537, 2247 | 8.9, 11.3, 35.2 |
| Plus: the commit index waits for the next entries | 1501, 2130, 2641 | 1191, 2213, 2119 | 8.6, 10.1, 28.7 |
| Plus: the follower outside the quorum gets a batch every 50 ms (chosen) | 1201, 1847, 2106 | 1157, 2655, 2462 | 9.4, 13.0, 44.0 |

The second step saves 5 to 7%, less than expected for 2 of 6 messages. The third saves 13 to 20% more. With 600-byte proposals it saved 15% and 11%, and cost 16% in a run in which commits took over 30 ms.
It costs 9 to 53% at p99, because a late fsync in the quorum is covered only after a hedging delay, and one follower lags by up to 50 ms.
It stays because CPU per delivery is the scarcer resource. To trade back, make `SendPolicy::record_entries` return false.

## The read barrier

openraft's ReadIndex passes through its core task and a heartbeat task for each follower. It was not measured. The barrier here is answered on the network's task and takes two messages in a three-node station:
the leader asks only the previous round's quorum, and a follower's request is itself the confirmation that the leader needs. It costs 200 to 460 us, about 100 us of that being the benchmark's timer.

## Not tried

An fsync on the runtime's thread would save two wake-ups per node and round, but one slow fsync would then stall heartbeats and reads.
