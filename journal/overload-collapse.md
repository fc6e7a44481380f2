# A revocation that took 64 s under overload

`workloads/overload.toml` offers three organizations on two cores several times what they can commit, without the SDK's flow control.
The goal is a revocation within 250 ms at up to five times the capacity. **It is not met at the 99th percentile.**

## The cause of the 64 s

The stations' queues were not the cause. A request that timed out abandoned the connect or health probe that it led, and the next request started another.
The clients opened thousands of sockets per second, and the nodes did little else. An `overloaded` answer also moved a client to a follower, which forwarded to the same leader.

The Rust SDK now shares one connect among its requests, and stays with a node that is only busy. The generator also revokes from its own thread and connection, as an
administrator would. Part of the gain is therefore a change of measurement: before, a revocation also waited behind the generator's own backlog.

## Smaller cycles did not help

A revocation waits behind running cycles, so three rules for shrinking them were built. Each row is one 15 s burst of 90,000 events/s, on a machine whose speed varied twofold.

| Smallest full cycle | Revocation p99 on disk, ms | With the data in memory |
|---|---|---|
| 640 KiB (kept) | 4,396; 598 | 1,157; 1,054; 1,861 |
| 64 to 128 KiB, by the time to apply | 1,210; 905; 1,280; 3,361 | 1,008; 1,651 |
| 96 KiB, by the time of a Raft round | 711; 908 | |

The first round suggested a gain, and the second reversed it. Small cycles also limit throughput where a Raft round is slow, so none was kept.
The median was 40 to 134 ms in all of these runs. The tail consists of stalls of one station, and their cause is not known.

## What remains

Four of seven full runs had elections, and those include both runs in which a revocation took over 25 s to commit or to be enforced. [Past runs](past-runs.md#overload) has every run.

## Not tried

Decoding and refusing requests takes 20% to 25% of the nodes' CPU time. A node could stop reading from a connection that it has just refused, but that delays every signer who shares the connection.
